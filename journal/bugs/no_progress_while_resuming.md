# A resuming call gave no progress, and passed its timeout, while a node was paused
- **Found by:** the soak's `progress_flows`.
- **How it showed:** No update for 10 s.
- **Cause:** The caller's thread asks the nodes about the saved job's files before there is a job, and only a job made updates or watched the deadline.
- **Fix:** `_driver/preflight` does both during that wait, and the one for the nodes' libraries. An error of the callback is raised after the wait, or it could pass for a damaged save.
- **Cost:** While `submit` waits to compare a save, it calls `progress` before it has returned the job. At first it showed nothing then.
- **Test:** `tests/checkpoints/test_losses.py::test_progress_and_the_timeout_go_on_while_a_resuming_call_waits_for_a_node`
