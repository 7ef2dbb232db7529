# A long integer failed `verify=`
- **Found by:** an independent model tester, at 9f12bb3f (`verify_fails_on_a_long_integer`).
- **How it showed:** `ValueError`, which blamed `fn`.
- **Cause:** Each value was worded beforehand, and an integer of over 4,300 digits has no `repr`.
- **Fix:** One function words values for messages, and gives the type where there is no text.
- **Test:** `tests/test_large_jobs.py`, "an integer with no repr"
