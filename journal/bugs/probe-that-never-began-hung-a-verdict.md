# A probe that never began hung a verdict

Seed 175002658 showed it, and an independent model tester then did on real nodes, at 90993cce: a job of two items gave neither result nor error in 200 s.

The only sound item went as a probe to a node whose core another job held. After a minute by the node's own clock it was withdrawn. That emptied the node's queue and so reset that clock, and the node got the probe again.

A probe now expires on the driver's clock, and goes to the node that has let the fewest expire. Only beginning work clears that count, and until then no verdict waits for the node.

**Cost.** Such an error still comes a minute late.

**Not wholly mended.** In six runs on real nodes at 917e7402 or shortly before, the error came after 73 s three times and after 133 s once. Two runs were ended with no error, at 150 s and 200 s. The cause is not traced: a guess is that the busy node gets the probe again while the others are retrying. `tests/known_bugs/record/bad_items_error_waits_for_a_busy_node.py` shows it on some runs.

Test: that seed, in `test_a_bad_item_is_not_tried_or_passed_on_for_ever`.
