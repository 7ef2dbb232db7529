# An idle `imap` kept the most nodes

Found by an independent model tester at 90993cce.

A loop that needed a tenth of a core grew `--adapt 0:6` to 6 nodes, and kept them.

**Cause.** Items that waited for the loop counted as waiting for cores, and delivered values as results that a node holds.

**Fix.** The caller tells the head whether it already has the run after the one that the loop is taking. Such a call asks for nothing, and its values keep no node but the last, to which the others hand theirs.

**Cost.** A loop that speeds up again waits for Slurm's queue.

**Test.** `test_an_imap_whose_loop_is_behind_wants_no_more_nodes`.
