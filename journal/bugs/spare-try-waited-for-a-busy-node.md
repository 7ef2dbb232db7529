# A checkpointed call's bad item waited for a colleague's long item
- **Found by:** an independent model tester (`spare_try_waits_for_a_busy_node`).
- **How it showed:** 99 of 100 items until `JobTimeout`, although the item had failed on three sound nodes.
- **Cause:** [The spare try](checkpoint-let-sick-nodes-replace-good-items.md) goes to a node where nothing has failed, which is often one that has had no core. Nothing took it back.
- **Fix:** It is taken back if its node runs nothing of the stage for 10 s, or twice the call's longest task if that is more.
- **Cost:** That wait, up to 8 times a call. If the only sound node is busy for longer, `retries + 1` nodes that share a new fault decide.
- **Test:** `tests/checkpoints/test_outages.py::test_a_bad_item_does_not_wait_for_a_node_that_another_job_has`
