# sympy's cache and `linecache` outlived their job

- **Found by:** an independent model tester (`librarys_cache_outlives_the_job`).
- **How it showed:** 47 for 84 on warm workers, after the caller had cleared its own.
- **Cause:** Nothing emptied a worker's.
- **Fix:** `Library.forget` empties them whenever a worker turns to another job. So it does `filecmp`'s.
- **Attempts that failed:** None. Emptying every library's `functools` caches was rejected, since some keep objects that must be unique.
- **Cost:** sympy starts each job with an empty cache. Other libraries' caches still last.
- **Test:** `tests/answers/test_state_of_libraries.py`
