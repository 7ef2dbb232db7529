# Ctrl-C left the caller's BLAS at one thread

- **Found by:** an independent model tester (`ctrl_c_leaves_blas_at_one_thread`).
- **How it showed:** After an unlucky interrupt, for the rest of the process.
- **Cause:** An interrupt in `__enter__` or `__exit__` left the count of callers above 0.
- **Fix:** `in_one_thread` notes each size before it changes it, and undoes the limits twice in a way that can be repeated.
- **Attempts that failed:** None.
- **Cost:** None.
- **Test:** `tests/usercode/test_interrupted_thread_limits.py`
