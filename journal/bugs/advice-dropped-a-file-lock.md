# The advice for a file lock lost updates

- **Found by:** an independent model tester (`modules_file_lock_is_refused`). b040fc4 used the worker's import of it.
- **How it showed:** A `filelock.FileLock` was refused with "Leave it out", and a program that did so kept 19 of 60 updates.
- **Cause:** Anything with `acquire` was taken for a lock between threads.
- **Fix:** Only the locks of `threading` and `asyncio` get that advice. Any other is to be made inside `fn`.
- **Cost:** A module's file lock is still refused. To make it again would need its options, which are private and differ between releases.
- **Test:** `tests/usercode/test_handles.py::test_advice_fits_what_cannot_travel`
