# A bad item waited for a busy newcomer

Found by the developers, before 90993cce. Under `on_error`, a job with 119 of 120 items mapped timed out, since a node had restarted and another job filled it.

A node that has been away gets a try at each suspect. Idle nodes took the item from it after a minute, failed, and it got the item again.

A retry is now a lease, as a probe is (`_core/job/leases.py`). Once that expires the item goes to a node that has let fewer expire. If two sound nodes agree on it, the busy one is not asked again. Otherwise the job waits, and says so.

**What failed.** To take it back before any item has succeeded. Nodes with slow links then never got their try, and the verdict waited for that (seed 700000272).

**Cost.** The stand-in still comes a minute late.

Test: `test_a_stand_in_on_which_two_nodes_agree_does_not_wait_for_a_busy_newcomer`.
