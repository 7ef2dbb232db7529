# A full cluster lost all work at its time limit

Found by an independent model tester at 90993cce.

With `--adapt 0:16` and room for 4 nodes, none was drained. All died at the limit, again and again: 563 items had run, and 1 of 440 counted.

**Cause.** Half of the nodes that were *wanted* had to stay, and Slurm had granted fewer.

**Fix.** Half of those that run must stay.

**Cost.** None known.

**Test.** `test_nodes_hand_over_in_time_where_few_of_those_wanted_are_granted`.
