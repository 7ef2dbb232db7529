# An item was not itself in a long list that `fn` captures

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** `sum(other is not trace for other in traces)` counted the trace itself, with no error: for 400 arrays or dicts, and for any tuples or strings.
- **Cause:** A page referred only to the 256 nearest objects that `fn` captures, and never to a tuple, a string or an array of a bundle.
- **Fix:** If the job's code uses `is` or `id`, a page also refers to the items, and their parts down to the third level, that are elements of those objects, by their places.
- **Attempts that failed:** None.
- **Cost:** Each such item adds to the cost of every page. An element of a container that is not among the 256 is still a copy.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`
