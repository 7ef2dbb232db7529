# A copyreg entry for a lock failed every job
- **Found by:** an independent model tester (`copyreg_entry_for_a_lock_fails_every_job`).
- **How it showed:** `AttributeError` as the worker loaded even `map_reduce(abs, add, range(10))`.
- **Cause:** every entry for a standard class was sent. The lock's class has no name to import, so it went by value and could not be built.
- **Fix:** an entry for a library's class is sent only if the class can go by name.
- **Attempts that failed:** none.
- **Cost:** workers lack such an entry.
- **Test:** `tests/answers/test_copyreg.py`
