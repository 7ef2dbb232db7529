# A module's log got a record from the worker and from the caller

- **Found by:** an independent model tester (`rotating_log_doubles_another_logs_lines`).
- **How it showed:** Each line twice in an appending log, beside a rotating one or under a logger that propagates.
- **Cause:** The caller skipped only handlers that print.
- **Fix:** A record lists the files that the worker's handlers have written it to, by path and inode, and the caller skips those.
- **Cost:** A `stat` for each record and file.
- **Test:** `tests/usercode/test_child_programs_and_logs.py::test_each_of_a_loggers_files_gets_each_record_once`
