# A job failed at once when the only node that it fits was restarted
- **Found by:** an independent model tester (`restart_of_the_large_node_fails_the_job`).
- **How it showed:** `OutOfMemory` after a SIGTERM, and `InputTooLarge` after a kill between two calls, although the node was back in 3 s.
- **Cause:** Only a node whose first cause was `GONE` was awaited, and one that was told to leave has `LEFT`. A new call knew of nodes that had lately gone only for their GPUs.
- **Fix:** Both use [the call's record of absences](restart-let-a-sick-node-replace-good-items.md). A job is not refused at submit if it fits a node that went within the minute. The special case for GPUs is gone.
- **Cost:** If that node does not return, the error comes up to a minute later. For GPUs it is now `EnvironmentMismatch`, and not `NoNodesLeft`.
- **Test:** `tests/core/test_no_starving.py::test_a_large_node_that_restarts_is_awaited_beside_one_that_is_too_small`, `tests/nodes/test_gpus.py::test_a_job_waits_for_the_only_node_that_suits_it_while_that_restarts`
