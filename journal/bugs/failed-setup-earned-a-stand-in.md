# on_error replaced items for which only setup had failed
- **Found by:** an independent model tester, at b040fc4 (`failed_setup_replaces_sound_items`).
- **How it showed:** 10 for 12, when a licence server refused new workers for 3 s while an older worker went on.
- **Cause:** a failure outside `fn` in a task of one item was booked as that item's, and the older worker's success confirmed it.
- **Fix:** such failures never earn a stand-in. If they use up the retries, the job fails with their error.
- **Cost:** an item whose value crashes the worker while it is pickled now fails the job under `on_error` too.
- **Test:** `tests/core/test_stand_ins.py::test_a_failure_of_setup_earns_no_stand_in`
