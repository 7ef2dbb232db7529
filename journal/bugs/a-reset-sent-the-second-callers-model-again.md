# A reset sent a second caller's model again

**Found by.** An independent model tester at 90993cce.

**How it showed.** After a firewall had reset connections for 4 s, a live node received one of two callers' 200 MB models again.

**Cause.** The node awaited only the inputs of the caller that it had lost last.

**Fix.** It also awaits those of callers that were lost while that one's job ran. Keeping every lost caller's broke the test of the cache's share, for callers that come and die in turn.

**Test.** `test_a_lost_callers_inputs_stay_beside_the_caches_share_while_it_may_return`.

**Cost.** A node's cache may exceed its share for that minute.
