# An import's trial changed answers, and left a file half written
- **Found by:** an independent model tester (`trial_moves_an_open_files_position`, `trial_breaks_an_open_npz`, `trial_is_killed_in_mid_build`).
- **How it showed:** Where `ptrace` is forbidden: 281992.0 for 97160.0 and 60 for 270, with no error, and a table that stayed half built.
- **Cause:** The fork shared the position of every open file with the worker. One that seemed stuck was killed in mid-write.
- **Fix:** The trial is removed. Positions could be put back, but not what it takes from a pipe or a socket. And a fork that waits for a thread of the worker's can be neither waited for nor safely killed.
- **Cost:** [The older bug](untraced-import-destroyed-files.md) is back on such nodes, and so is [git's lock](program-of-an-import-kept-its-lock.md).
- **Test:** `tests/usercode/test_imports_and_files.py::test_a_module_is_imported_once_where_ptrace_is_forbidden`
