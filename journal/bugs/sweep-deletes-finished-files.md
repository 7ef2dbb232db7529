# A crash deleted files that finished items and the caller had written

- **Found by:** an independent model tester, at b040fc4 (`cleanup_deletes_finished_files`, `cleanup_deletes_callers_files`).
- **How it showed:** a job succeeded and returned 64 paths, of which 48 existed. A caller's own file went when the cluster closed.
- **Cause:** the sweep removed every name that had appeared in a worker's folders since its last task began, whoever had made it.
- **Fix:** a worker notes the random names that `tempfile` draws during a task, and the sweep removes only those, at the top of its folder. Until a task has
  finished nobody else knows the folder, so then all of it goes. Fixed names were left out on purpose, even those that the task itself created: its retry
  elsewhere may be writing the same path. An audit hook would see the same names, but slows every `id()`.
- **Cost:** a stopped item's files with fixed names, and those in folders of earlier items, stay as litter. `test_files_of_abandoned_attempts_go` demanded their
  removal, and was replaced by a test that also has others write during the task.
- **Test:** `tests/nodes/test_temporary_files.py::test_files_of_abandoned_attempts_go_and_no_others`
