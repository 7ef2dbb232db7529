# `status` said that a failed call had succeeded

Found by an independent model tester at 90993cce.

A call raised `ValueError` for an `initial` of the wrong shape. `treefold status` and the node's log said "succeeded".

**Cause.** Both went by the job's end, which comes before the call's last step.

**Fix.** The heads and the two witnesses are told when the call returns or raises, and log that. Other nodes are freed before then, so they log only "ended".

**Cost.** A second line for each job in the logs of the heads and two nodes.

**Test.** `test_a_call_that_raises_in_its_last_step_has_not_succeeded`.
