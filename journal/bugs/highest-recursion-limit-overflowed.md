# The highest recursion limit made caches raise `OverflowError`
- **Found by:** an independent model tester (`highest_recursion_limit_overflows`).
- **How it showed:** A job with a `functools.cache` failed after `sys.setrecursionlimit(2**31 - 1)`.
- **Cause:** Our wrappers add their frames to the limit.
- **Fix:** They leave so high a limit alone.
- **Cost:** None known.
- **Test:** `tests/answers/test_state_of_classes.py::test_a_cache_works_under_the_highest_recursion_limit`
