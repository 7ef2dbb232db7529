# A job on 1,000 nodes ended only when its losses did
- **Found by:** an independent model tester, at 9f12bb3f, on 1,050 nodes with a machine of seven paused every 8 s.
- **How it showed:** a plain call took 116 s in 15 rounds, and a stream had not ended after 160.
- **Cause:** a replica went to its sibling's node, which is on the same machine. Idle nodes left their last pieces uncopied, and a lone loss guarded nothing. So each loss cost a long item and the round's chunks.
- **Fix:** replicas go to another machine, and a node with no more items copies all that is worth it. See [lasting progress](../lasting-progress.md).
- **Cost:** a short job with long items and small partials sends more than one partial a node from its first loss on, and not from its second.
- **Test:** `tests/core/test_late_losses.py::test_a_machine_of_three_nodes_lost_in_the_last_round_costs_under_a_wave_of_its_items`
