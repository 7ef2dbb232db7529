# Silence ended a resuming call

- **Found by:** an independent model tester.
- **How it showed:** A checkpointed call raised `NoNodesLeft` if all nodes were paused for a minute as it began.
- **Cause:** The wait for the states of its inputs counted silence as it did refusals.
- **Fix:** Time does not count while every known node is silent. Nodes that have gone, or that answer all but this question, still get a minute.
- **Cost:** None. `timeout=` bounds the wait.
- **Test:** `tests/checkpoints/test_outages.py::test_a_resuming_call_gives_up_on_nodes_that_have_gone_and_not_on_silent_ones`
