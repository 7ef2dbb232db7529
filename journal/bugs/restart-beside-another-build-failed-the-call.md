# A restart beside another build failed the call

- **Found by:** an independent model tester.
- **How it showed:** A call raised `EnvironmentMismatch` at once if its only fit node was restarting, and a node with an older library was up.
- **Cause:** Admission allowed for nodes that had just gone in matters of memory and GPUs, but not of software.
- **Fix:** It refuses only if those differ too.
- **Cost:** If the node does not return, the error comes up to a minute later.
- **Test:** `tests/usercode/test_upgrades.py::test_a_call_waits_for_the_only_node_with_its_build_while_that_restarts`
