# A small call waited for a node that had gone silent before it
- **Found by:** a study on 1,050 nodes, at 9f12bb3f.
- **How it showed:** Eight items took up to 33 s, in a broadcast of 3 kB.
- **Cause:** The silent node had the items, and was the other nodes' relay.
- **Fix:** [A crew gets items once it has answered, and tiny inputs travel with the job](../silence.md#small-calls).
- **Cost:** One round trip for a crew, and up to 16 KiB from the caller to each node.
- **Test:** `tests/nodes/test_small_calls.py::test_a_call_does_not_wait_for_the_verdict_on_a_crew_that_has_gone_silent`
