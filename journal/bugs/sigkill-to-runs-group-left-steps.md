# SIGKILL to the group of `treefold run` left steps running

- **Found by:** an independent model tester, at 0753a09 (`killed_run_leaves_its_step`).
- **How it showed:** A step under `timeout` or `setsid` ran on.
- **Cause:** The keeper is in that group too, so nobody was left to end the tree.
- **Fix:** The keeper has a parent in a group of its own, which adopts the tree and ends it.
- **Cost:** One more process.
- **Test:** `tests/launch/test_command_trees.py::test_sigkill_to_the_group_of_run_ends_steps_in_other_groups`
