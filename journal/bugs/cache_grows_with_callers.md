# With six callers the cache took over half of a node's memory
- **Found by:** the soak, whose check was then loosened with the manual (K38).
- **Cause:** The share was a quarter for each connected caller.
- **Fix:** It is a quarter in all. The last lost caller's inputs are the last to go, and exceed it only as the last large inputs may.
- **Attempts:** Keeping every lost caller's inputs for a minute left two models of 64 MiB on a node of 250 MB.
- **Cost:** Callers whose models together exceed the quarter send them again when they take turns. So may a caller that is back from a reset, if another's large inputs have come since.
- **Test:** `tests/core/test_sharing_a_node.py::test_the_cache_keeps_to_a_quarter_however_many_callers_there_are`, and the soak's `within_memory`
