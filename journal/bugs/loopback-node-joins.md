# A node on loopback joined another machine, and never got work

- **Found by:** an independent model tester, at b040fc4 (`join_example_never_joins`).
- **How it showed:** the manual's own example did so, and neither side said a word.
- **Cause:** it registered as 127.0.0.1.
- **Fix:** it refuses to start, and names the option.
- **Cost:** none known.
- **Test:** `tests/nodes/test_membership.py::test_a_node_that_only_its_own_machine_can_reach_does_not_join_another`
