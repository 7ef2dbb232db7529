# A small repair waits behind a long one
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A call over eight values of 0.1 s took 36 s, beside idle cores.
- **Cause:** A caller runs one repair at a time.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/small_repair_waits_behind_a_long_one.py`, expected to fail.
