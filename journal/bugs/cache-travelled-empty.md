# A `functools` cache travelled empty, and without its attributes

- **Found by:** an independent model tester, at b040fc4 (`cached_model_updated_by_caller`, `cached_function_loses_its_attributes`).
- **How it showed:** An inversion whose model came from a cached loader computed every iteration with the starting model.
- **Cause:** A worker built the cache from its function alone.
- **Fix:** The caller's entries and attributes travel, and a checkpoint depends on them. An entry that is None, holds an address or a descriptor, or cannot be pickled is computed again.
- **Cost:** All of a cache's entries are sent, also those that the job does not use.
- **Test:** `tests/usercode/test_caches.py::test_the_callers_entries_travel` and the tests after it
