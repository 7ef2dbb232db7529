# A generator's records stay in the caller's memory
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 1.5 GB of frames, views or refilled buffers took the caller 1.6 GB, where plain arrays take 0.45.
- **Cause:** Only a record of which every part is private moves to the file.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/limits/generators_records_stay_in_memory.py`, expected to fail.
