# A cleared $TMPDIR broke `treefold run`

- **Found by:** an independent model tester, at 0753a09 (`cleared_tmpdir_breaks_run`).
- **How it showed:** `run` exited with 1 after a script that succeeded, and on SIGTERM a shell's Python step saved nothing.
- **Cause:** The list of callers and the count of reports were temporary files, used by their paths. Once they were removed, another account could also have put its own there.
- **Fix:** The keeper listens on an abstract Unix socket, which has no file. The kernel names each caller, and only the user's own processes and the script's count.
- **Cost:** A step in another network namespace is not known as a caller, and numbers its own reports.
- **Test:** `tests/launch/test_command_trees.py::test_a_script_may_clear_its_temporary_folder`
