# `treefold drain` refused healthy nodes that were given by name
- **Found by:** an independent model tester (`drain_by_host_name_is_refused`).
- **How it showed:** Draining six joined nodes as `localhost:PORT` failed in 4 of 6 tries with "some do not answer". By numbers it worked.
- **Cause:** The member list has numbers, so each node was dialled twice. The link kept only the first name, and the second dial broke its connection for a moment, in which `drain` did not count it.
- **Fix:** A link keeps every address at which its node has answered, and `drain` takes all nodes that have answered.
- **Attempts that failed:** The names alone did not mend the tester's script.
- **Cost:** None.
- **Test:** `tests/nodes/test_leaving.py::test_a_node_is_drained_by_any_of_its_names`
