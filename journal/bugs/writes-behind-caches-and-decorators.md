# Writes to what a cache, a lazy property or a dispatcher holds went unseen

- **Found by:** independent model testers (`writes_to_what_a_cache_holds_are_missed`, `write_under_singledispatch_is_missed`).
- **How it showed:** Counting new stations in a set gave 14 for 7, with no error.
- **Cause:** The watch skipped a cache's attributes, cached functions and classes, the values of any lazy property but `functools`', a dispatcher's registry, and the caches and classes of a module that only workers import. Such a module also kept its cached values for later jobs.
- **Fix:** A decorator or cache is followed to all that it holds for the user, at any depth. Any lazy property that is written in Python, and any cache that a worker's import makes, tells the watch of a value as it is made. A worker in which a job has filled such a module's cache serves no other job. A library's memo, such as cachetools', or a cache that `setup` or a cached value makes is marked at the end of the task that fills it, so a write that only that task makes is missed.
- **Attempts that failed:** Following every method in a library's closure took `np.random.seed` for a write.
- **Cost:** A read of a lazy property that is a data descriptor takes a few microseconds more. A module that only `fn` imports, and whose cache it fills, costs new workers in each call.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_seen_however_its_target_is_held`, `tests/usercode/test_caches.py::test_so_does_what_it_has_cached_in_a_module_that_only_fn_imports`
