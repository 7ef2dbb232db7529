# Bad metadata locked the caller out

- **Found by:** an independent model tester.
- **How it showed:** A folder on the caller's path held an unused package whose `PKG-INFO` was in Latin-1. Once the node had restarted, the caller never connected again.
- **Cause:** A node's greeting [covers the caller's folders](restarted-node-lacked-an-added-library.md), and one unreadable package failed the whole scan.
- **Fix:** The scan leaves out a package that it cannot read.
- **Cost:** None.
- **Test:** `tests/usercode/test_upgrades.py::test_a_node_that_restarts_during_a_job_has_the_libraries_of_an_added_folder`
