# Ctrl-Z froze a `treefold run` that no shell could continue
- **Found by:** an independent model tester (`ctrl_z_freezes_a_run_that_has_no_shell`), after [the guard](sigkill-to-runs-group-left-steps.md) was added.
- **How it showed:** Under `ssh -t`, the key stopped `run` and the script for good.
- **Cause:** The guard was a parent in the same session, so the group was no longer orphaned and the kernel delivered the signal.
- **Fix:** The guard has a session of its own.
- **Cost:** None known.
- **Test:** `tests/launch/test_command_trees.py::test_ctrl_z_does_not_stop_a_run_that_no_shell_could_continue`
