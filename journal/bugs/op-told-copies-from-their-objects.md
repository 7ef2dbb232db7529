# `op` got copies, and could tell them from their objects

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** An `op` that drops repeated stations kept 12 for 3, and one that looks a station up in a captured dict chose the wrong one. So it was in `serial_map_reduce`, with no error.
- **Cause:** A value holds a copy of each object that has mutable parts, so that `op` may change it and `fn` may refill it. A copy is another object to `is`, `==`, `in` and a dict.
- **Fix:** If `op`'s code has a step that goes by identity, `telling_apart` first runs it on other copies, to see which it changes. In the real call the others are the objects themselves. The result is then copied again.
- **Attempts that failed:** Two were rejected unbuilt. Lending such objects needs a deep undo, and misses a later write of `fn`'s. A refusal cannot know whether `a == b` compares objects.
- **Cost:** Such an `op` runs twice in each merge of values that hold such objects. Filtering 5,000 of them took 3.6 s for 2.1. An object that `op` changes is still a copy, and a comparison inside a library's function is seen only by that function's name.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself_to_op`
