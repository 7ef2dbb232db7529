# An import in mid-item moved the item's draws, or was taken for one
- **Found by:** an independent model tester.
- **How it showed:** `fn` seeded from its item and then imported JAX, or loaded a model whose module seeds. Each worker's first item got other numbers, with no error. An `fn` that drew nothing got `ImpureFunction` if it imported rich.
- **Cause:** An import's draws were hidden from the check, but the state was not put back. Only the libraries of our table were hidden at all.
- **Fix:** Every library's import in a task is hidden, and a generator that the item has seeded gets its state back, as it does after a module that the caller has too.
- **Cost:** The outermost import of a library in a task passes through one more loader. An import in another thread puts nothing back.
- **Test:** `tests/answers/test_draws_of_imports.py`
