# numba's cache was taken for a write of op's

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** `NotAssociative` for an `@njit(cache=True)` kernel, with `NUMBA_CACHE_DIR` set.
- **Cause:** The trial spared only writes to `__pycache__`.
- **Fix:** It spares those that numba's caching module makes.
- **Cost:** None known.
- **Test:** `tests/usercode/test_write_guard.py::test_numbas_cache_is_no_write_of_ops`
