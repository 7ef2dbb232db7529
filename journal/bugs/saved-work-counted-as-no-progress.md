# Saved work counted as no progress
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Runs with their own `checkpoint=`, with equal values or with unsaved calls were stopped at their third kill.
- **Cause:** Progress was a digest of the names of value files in the run's own store.
- **Fix:** An attempt's processes count the calls that they begin and the items that their checkpoints hold. The heartbeat carries both, and an attempt has made progress if it got further than all before it by any of them.
- **Cost:** A line in a local file for each call and each save.
- **Test:** `tests/sharing/test_ends_of_runs.py::test_four_kills_with_progress_do_not_stop_a_run`
