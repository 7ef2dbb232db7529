# A program's `touch` or `mv` made a stale file pass for the job's own
- **Found by:** an independent model tester (`touched_input_of_a_stale_copy_is_used`).
- **How it showed:** On a node with an old copy of the working folder, `touch gain; cat gain` gave 1 for 5, with no error.
- **Cause:** The tracer took both calls for changes, after which a file cannot be compared, and its new times made it the job's.
- **Fix:** The tracer keeps such a file's first name and ctime. If it is older than the job, and the task reads it and does not write it, its digest must be that of the caller's file under one of its two names. `touch -c`, and a renamed file that the task removes, are still not seen.
- **Cost:** One more digest on each side, only on nodes whose folder is not proved to be the caller's.
- **Test:** `tests/usercode/test_a_jobs_own_files.py::test_nothing_makes_a_stale_file_the_jobs`
