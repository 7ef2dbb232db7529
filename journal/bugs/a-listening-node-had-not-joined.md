# A node said "listening" before it had joined

- **Found by:** an independent model tester, at 0753a09 (`listening_node_has_not_joined_yet`).
- **How it showed:** A script that stopped the old node on that line left a connected caller with no node.
- **Cause:** The line was printed as soon as the threads that register had started.
- **Fix:** It waits until each given seed has answered or failed once.
- **Cost:** With a silent seed the line comes up to 10 s later. The node serves meanwhile.
- **Test:** `tests/nodes/test_membership.py::test_a_node_that_says_it_is_listening_is_known_to_its_seed`
