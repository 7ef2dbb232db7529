# Copying or returning a captured networkx graph counted as a write

- **Found by:** the project's own review.
- **How it showed:** `ImpureFunction` for `len(graph.copy())`, in a new worker.
- **Cause:** networkx compiles `Graph.__new__` on its first call, under a made-up file name. It then passed for the user's, so the graph was taken apart in another way, and had another mark.
- **Fix:** Generated code belongs to the module whose globals it has.
- **Attempts that failed:** None.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_classes.py`
