# A node passed `--memory` by what a worker or a transfer still had mapped
- **Found by:** an independent model tester (`ended_jobs_model_exceeds_memory`, `paused_caller_keeps_spilled_memory`, `queued_checkpointed_jobs_exceed_memory`).
- **How it showed:** A node held an ended job's model beside the next one, or a paused caller's result after moving it to disk.
- **Cause:** A range is freed with its last view, but the ledger counted it as free at once. A worker unloads a job only between tasks, keeps a checkpointed call's for a second longer, and a send to a paused caller never ends.
- **Fix:** Blocks that a worker has mapped are neither dropped nor spilled, and count in admission. The send of a piece that has gone to disk is broken off, and the receiver resumes it. The simulator checks the first.
- **Cost:** A large job may wait for another job's long item, if that worker still has an ended job's model.
- **Test:** `tests/core/test_sharing_a_node.py::test_an_ended_jobs_inputs_count_until_the_worker_that_has_them_is_between_tasks`, `tests/memory/test_paused_receiver.py`, and the last of `tests/core/test_holding_inputs.py`
