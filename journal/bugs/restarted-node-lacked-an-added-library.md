# A restarted node lacked an added library

- **Found by:** an independent model tester.
- **How it showed:** With a library from `pip install --target`, each node that joined or restarted during a call sat out. A rolling restart ended the job with `EnvironmentMismatch`.
- **Cause:** Nodes were asked about the folders that the caller had added only as a call began. A later node was judged by its greeting, which left them out.
- **Fix:** The caller's greeting names the last call's folders, and the node's answer covers them.
- **Cost:** One more field in the greeting.
- **Test:** `tests/usercode/test_upgrades.py::test_a_node_that_restarts_during_a_job_has_the_libraries_of_an_added_folder`
