# Replacing every node split the cluster

- **Found by:** an independent model tester, at b040fc4 (`replacement_nodes_never_join`, `idle_caller_misses_new_node`).
- **How it showed:** 4 of 10 new nodes got work, with no warning. An idle caller got `NoNodesLeft` beside a live replacement.
- **Cause:** a node registered only with its seeds and theirs, which are older and so go first. Dead seeds filled its table. A leaving node's list went with it.
- **Fix:** in the place of a seed that fails, a node registers with the first address of all that it knows, so the survivors meet there. Failing seeds take no
  room and are not passed on. A node sends its list to its callers as it stops.
  At first such a seed was kept for ever, and joined two clusters when its address was used again. One that was not given now ends with its node.
- **Cost:** after a seed fails, every node registers with one more.
- **Test:** `tests/nodes/test_membership.py::test_a_node_that_joins_one_whose_seed_is_gone_becomes_known_to_all`,
  `test_a_leaving_node_tells_an_idle_caller_of_the_others`
