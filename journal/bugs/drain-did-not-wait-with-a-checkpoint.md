# A drain did not wait with a checkpoint

- **Found by:** an independent model tester.
- **How it showed:** The last node of a checkpointed call exited when it was drained. Its heir's `--join` found nobody, and the call ended with `NoNodesLeft`.
- **Cause:** A leaving node asked only whether a stage needed it. Its running items completed theirs, and the next had nothing there.
- **Fix:** The caller's ping says whether it has other nodes that stay, at once when the last but one begins to leave. A drained node that holds a call's inputs waits until it has, or the call ends. SIGTERM is as it was, since a batch system sends that to all nodes.
- **Cost:** One more field in a ping. Any other node counts, even one that sits the call out, which [was mended later](last-usable-node-left-without-an-heir.md).
- **Test:** `tests/nodes/test_leaving.py::test_the_last_node_of_a_checkpointed_call_waits_for_an_heir`
