# Building live values again takes quadratic time
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** After one worker's loss, 6,000 values took 131 s, for a first build of 17.
- **Cause:** By reading, each task is cut to one item, and compares the files of the first build's whole task.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/limits/rebuilding_live_values_is_quadratic.py`, expected to fail.
