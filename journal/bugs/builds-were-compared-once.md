# Builds were compared as they had been at the first connection

- **Found by:** an independent model tester, at b040fc4 (`upgraded_package_stale_in_workers`, `package_upgraded_under_a_caller`, `package_installed_later_is_missing`, `package_installed_after_a_mismatch`, `package_on_sys_path_is_missing`, `half_upgraded_cluster_mixes_builds`, `drained_node_escapes_the_build_check`).
- **How it showed:** Two versions mixed in one sum, and a package that had been installed stayed missing.
- **Cause:** Nodes stated their versions once, on their own path, and the caller cached its own. Only packages that code names were compared, and only with nodes that were still there.
- **Fix:** Nodes are asked for each job, on the caller's added folders too. Each worker compares what it has loaded, and tells the caller what it imports. Workers are replaced after an upgrade. See also [upgrades in a job](an-upgrade-in-a-job-mixed-builds.md).
- **Cost:** Two new messages. A job that uses a package waits for one round trip, or 1 s for a node that has just gone silent.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_a_package_that_is_installed_and_upgraded_under_a_caller` and the tests after it

`package_installed_after_a_mismatch` demands that its first call fail. That call now succeeds, since the node runs workers in the caller's own Python.
`tests/sharing/test_own_pythons.py::test_a_package_that_a_node_lacked_is_found_once_it_is_installed_there` has the same steps on a node that lacks that Python.
