# With a checkpoint, nodes that had lost one mount got good items replaced
- **Found by:** an independent model tester (`checkpoint_lets_sick_nodes_replace_good_items`).
- **How it showed:** 593 for 600 with five sick nodes of six, and 600 without `checkpoint=`.
- **Cause:** A stand-in waits until all else is mapped, so that other items can show its nodes' fault. A stage is too short for that, and the next one had forgotten what it did show.
- **Fix:** The call's `History` keeps the nodes whose items succeeded elsewhere. And before a stage replaces an item, it tries it on a node where nothing has failed in the call, up to 8 times a call.
- **Cost:** Up to 8 more attempts in a checkpointed call with a bad item, one after another. If they are used up, or every node has met a bad item, `retries + 1` nodes that share a new fault still decide, as they do for a lone item without a checkpoint.
- **Test:** `tests/checkpoints/test_outages.py::test_a_fault_that_most_nodes_share_earns_no_stand_in`
