# A cut-off item renamed a later call's file away
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Seconds after the second call had returned, its file held the first iteration.
- **Cause:** Only a rename's target was judged.
- **Fix:** Both ends are, and folders and links too.
- **Cost:** As for any change, it waits for a paused caller.
- **Test:** `tests/faults/test_no_lease.py::test_every_change_waits_for_a_paused_caller`
