# Writes to a cached value, or to a field that `__getstate__` drops, went unseen
- **Found by:** independent model testers, at b040fc4 (`cached_value_written_by_fn`, `state_that_getstate_drops_is_unwatched`).
- **How it showed:** a warm start kept in a `functools.cache`, or in a solver that leaves it out of its pickle, gave other values in each run, with no warning.
- **Cause:** the watch saw only a cache's function, and only an object's pickle.
- **Fix:** a value of a cached function or property is marked as it is made, so a write by the very item that made it shows. An object with a pickling hook of the user's is watched by its attributes.
- **Cost:** a cached array is hashed when it is made and after every task, unless `scratch=` lists its function. A miss takes one more Python frame. An object that opens a dropped handle on first use needs `scratch=` or a `cached_property`.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy`
- **Found later:** a captured list of numpy's strings or dates was taken for a write (`captured_numpy_dates_and_strings_are_refused`), since each reduction makes a new dtype and a digest held its address. A dtype or a path now counts by its value. Test: `tests/usercode/test_needless_refusals.py::test_numpy_scalars_that_fn_only_reads`.
- **Found later:** writes to a captured `cachetools.LRUCache` were missed, since its entries' field bears the class's name (`writes_to_anything_called_a_cache_are_missed`). They count now, so one that `cachedmethod` fills needs `scratch=`, as a dict does. Test: `tests/usercode/test_mappings_called_caches.py`.
