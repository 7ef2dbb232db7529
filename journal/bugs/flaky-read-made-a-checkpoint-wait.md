# One passing error made a checkpointed call wait for a full node
- **Found by:** an independent model tester (`one_flaky_read_makes_a_checkpoint_wait_for_a_full_node`).
- **How it showed:** 199 of 200 items for as long as a colleague's job filled the third node's memory.
- **Cause:** [The call's record of faults](checkpoint-let-sick-nodes-replace-good-items.md) held one error against a node in every later stage, so no two sound nodes agreed on the bad item.
- **Fix:** Only a fault that is repeated or shared outlasts its stage.
- **Cost:** A node with one slip in an earlier stage counts as sound. After two slips the wait is back, as it is after one without a checkpoint: they look like a lost mount.
- **Test:** `tests/checkpoints/test_outages.py::test_a_bad_item_does_not_wait_for_a_node_that_another_job_has`
