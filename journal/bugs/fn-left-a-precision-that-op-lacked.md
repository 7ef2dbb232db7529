# `fn` set a precision that `op` did not always have
- **Found by:** an independent model tester.
- **How it showed:** `mp.dps = 40` in `fn` held for a worker's later items and merges, but not for the caller's last step or a worker that only merged.
- **Cause:** Nothing looked at a setting after a task.
- **Fix:** A task that leaves the precision of mpmath or `decimal` changed, and whose values hold such numbers, raises `ImpureFunction`.
- **Cost:** An `fn` that only reads what an earlier item set is still not noticed.
- **Test:** `tests/answers/test_precision.py`
