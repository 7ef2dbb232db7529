# A probe that never began hung a verdict

Seed 175002658 showed it, and an independent model tester then did on real nodes, at 90993cce: a job of two items gave neither result nor error in 200 s.

The only sound item went as a probe to a node whose core another job held. After a minute by the node's own clock it was withdrawn. That emptied the node's queue and so reset that clock, and the node got the probe again.

A probe now expires on the driver's clock, and goes to the node that has let the fewest expire. Only beginning work clears that count, and until then no verdict waits for the node.

**Cost.** Such an error still comes a minute late.

**A second round.** Two of six runs on real nodes still gave no error. The node's own clock was still consulted, and could withdraw the probe just before it expired, so that nothing was counted. Now only the lease counts.
If the busy node was the only one that had mapped anything, the others were never probed. They now are.

Tests: that seed, in `test_a_bad_item_is_not_tried_or_passed_on_for_ever`, and `test_an_error_does_not_wait_for_a_busy_node_to_be_probed`.
