# A cut-off item keeps a shared lock
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** `JobTimeout` at 1 of 6 items, which each lock one table to append a row. At 9f12bb3f the job finished.
- **Cause:** [An append now waits for a lease](../no-lease-no-change.md), so the item never gets as far as unlocking.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/cut_off_item_keeps_a_shared_lock.py`, expected to fail.
