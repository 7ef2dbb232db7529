# A reset of the caller's connections sent a model again
- **Found by:** an independent model tester (`reset_sends_model_again`).
- **How it showed:** after 4 s of resets, a node that had both of two jobs' models fetched one again.
- **Cause:** a node cannot tell a reset from a kill, and forgets a caller with no finished work after 2 s. Its jobs' blocks were then cut down to the cache's share.
- **Fix:** they stay beside that share for a minute, which is how long a caller bears refusals.
- **Cost:** a killed caller's inputs stay cached for that minute. They still go if another job needs the memory, or were on disk, and are then sent again.
- **Test:** `tests/core/test_sharing_a_node.py::test_a_lost_callers_inputs_stay_beside_the_caches_share_while_it_may_return`
