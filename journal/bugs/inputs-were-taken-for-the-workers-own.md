# A checkpoint resumed stale work, since an input was taken for the worker's own or the system's

- **Found by:** independent model testers (`commit_in_sqlites_log_resumes_stale`, `input_behind_two_own_links_resumes_stale`, `input_under_share_resumes_stale`).
- **How it showed:** A resume mixed old and new inputs: 368 for 400.
- **Cause:** Any open that might create a missing file made it an output. Only one of the task's links was followed, and none of an earlier task's. `/share` and `/include` counted as the system's.
- **Fix:** A file that such an open finds missing or empty, and that is open for reading, must be missing or empty at a resume, unless a task has filled it. That replaces the case for SQLite's log. A path is followed part by part through the task's links, and through any in a temporary folder. At the root only `etc`, and the folders of programs and libraries, are the system's.
- **Cost:** A job starts afresh if such a file was first filled by a task that the kill cut short.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`, `tests/checkpoints/test_evidence.py::test_a_disk_at_the_root_is_not_the_systems`
