# Five more ways in which an old input was used

- **Found by:** an independent model tester, who read the fixes. Fixes had caused the first three.
- **How it showed, cause and fix:**

| It showed as | Cause | Fix |
|---|---|---|
| A resume gave 16 for 8, with `getmtime` as a default or in a `partial` | Only names in code were searched for a time. | So are the libraries' functions and the `attrgetter`s that a digest meets. |
| 16 for 114, after a `rename` or `rmdir` that failed | The tracer sees a call before it is made, and took the target for the task's own. | It does not if the call must fail: the folder has entries, the source is missing, or the target may not be replaced. |
| 8 for 7, and 16 for 32, for a file opened with "r+" | A read of 0 bytes raises no inotify event. The open alone made the file an output, so a look at its size was dropped. | An empty one counts as one that an open would have made. One that is closed and unchanged at the task's end is no output. |
| 8 for 40, after an upgrade of a library that only a child process imports | Its version stood for its files, but only the worker's own modules were asked for theirs. | The tracer logs the package, and the worker adds its version. |
| 4 for 20 on a node with a stale copy, through a symlink that `fn` made | The link was the job's, and nothing followed it. | Once a task has made a link, the real path of each read is compared too. |

- **Left open:** see [the open bugs](../open-bugs.md).
- **Cost:** The tracer reads the start of a folder before it is removed or replaced. A job starts afresh if a task looks at a shared output, opens it with "r+" and writes nothing, before its worker has written there.
- **Test:** rows of `tests/checkpoints/test_evidence.py` and its `test_a_library_that_only_a_child_imports`, and `tests/usercode/test_other_files.py::test_what_a_link_of_fns_leads_to_is_checked`
