# A dict of 8,192 arrays failed its job
- **Found by:** an independent model tester, at 9f12bb3f (`dict_of_8192_arrays_fails_the_job`).
- **How it showed:** `TypeError` as the job loaded.
- **Cause:** So many keys become a table with a buffer of its own. That was read before the arrays' buffers, but added after them.
- **Fix:** The keys are pickled after the arrays. It costs nothing.
- **Test:** `tests/test_large_jobs.py`, "a dict of 8,192 arrays"
