# With six callers the cache took over half of a node's memory
- **Found by:** the soak, whose check was then loosened with the manual (K38).
- **Cause:** The share was a quarter for each connected caller.
- **Fix:** It is a quarter in all. A lost caller's inputs count within it, and are the last to go.
- **Cost:** Callers whose models together exceed the quarter send them again when they take turns.
- **Test:** `tests/core/test_sharing_a_node.py::test_the_cache_keeps_to_a_quarter_however_many_callers_there_are`, and the soak's `within_memory`
