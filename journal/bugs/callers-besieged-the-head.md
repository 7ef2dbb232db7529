# Callers redialled dead nodes through the head
- **Found by:** `benchmarks.peak`.
- **How it showed:** When nodes went, the head shook hands about 35 times for each caller and node, and living nodes counted as silent.
- **Cause:** Each failed dial was tried through the head too, in case a firewall had refused it.
- **Fix:** [The measured remedy](../the-heads-load.md#callers-besieged-the-head), and longer pauses for callers behind the head.
- **Cost:** A successor behind a new firewall is found up to 30 s later. A caller behind the head finds a node that is back up to 10 s later, or half the time that it was away.
- **Test:** `tests/nodes/test_gateway.py::test_a_dead_node_is_seldom_dialled_through_the_head`
