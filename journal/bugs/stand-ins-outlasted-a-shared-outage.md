# Stand-ins outlasted an outage of all the nodes at hand

**Found by.** An independent model tester of the first fix for sick survivors.

**How it showed.** Two nodes failed at everything for 11 s while the third was paused, and their stand-ins counted. A caller that connected while the sound node was paused got 0 for 40. And an `imap` whose first 40 items were bad failed if a node had just left.

**Cause.** A later success was taken to show that a node had been sound all along. A node that the caller had never reached was not missed. The window of an `imap` held no sound item with which to prove a node.

**Fix.** While a witness is lacking, an item has to fail, be followed by a success there, and do both again. A witness's success counts only if it began after its opinion. Any address of the cluster without a node is a lacking witness. An `imap` runs further ahead until an item succeeds. The simulator accepts the unsettled error again only if every live node has been sick, or every item is bad.

**Test.** `test_survivors_that_recover_map_their_failed_items_again`, `test_a_node_that_the_caller_has_never_reached_is_missed_as_a_witness`, `test_the_map_runs_further_ahead_to_prove_the_survivors_sound`.

**Cost.** While a node is missing, each task with a bad item is mapped twice.

**A second round.** With the check restored, seeds 200000050 and 275006073 failed: their only sound items lay in held-back partials. Those now serve as probes. Seed 75006088 then hung: such a probe put its case's items in hand, so the case was passed over and the probe withdrawn.

**A tester of the fix** found that a healthy cluster of two kinds mapped such tasks twice, so a kind that sits out is now missed only until `fn` has returned where the item failed. An `imap` with 2,500 bad first items failed, since each was a task and a node holds back 256. Its runs now grow during the search. Slow items still meet that limit.
