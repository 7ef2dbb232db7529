# A checkpointed call failed when its only node with the working folder was away for seconds
- **Found by:** an independent model tester (`restart_beside_another_kind_fails_the_job`).
- **How it showed:** `FileNotFoundError` from the other node, where a plain job waits and finishes. After a drain it was `EnvironmentMismatch`, with or without a checkpoint.
- **Cause:** Only the stage that changed its kind knew of the lost one, and a stage after the first never waited for it. The drain's is [another bug](restart-of-the-large-node-failed-the-job.md).
- **Fix:** The call's `History` keeps the lost kind and the time. Within that minute any stage on which `fn` has not returned waits for it, and goes back to it.
- **Not done:** A drained node does not wait for an heir of its kind while a node of another kind is there. The job starts again, which costs its unsaved work.
- **Cost:** An error in the minute after a change of kind comes at the end of that minute.
- **Test:** `tests/usercode/test_kinds_of_nodes.py::test_a_checkpointed_call_waits_for_the_kind_that_it_lost_if_the_other_fails`
