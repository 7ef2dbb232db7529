# A module's log that starts anew or rotates was written by every process at once

- **Found by:** a model developer, reading for more of the kind of (`callers_log_overwrites_workers_lines`).
- **How it showed:** With `FileHandler(path, "w")` the caller wrote over workers' records, and a logger that does not propagate lost them.
- **Cause:** Each worker's import made its own handler for the file. The caller's keeps its own position.
- **Fix:** A worker drops such handlers of a module that the caller has imported, and sends the records to the caller's. It also puts back `sys.stdout` and `sys.stderr`.
- **Cost:** Those records have the node's name in front, and repeats are folded, as in other logs.
- **Test:** `tests/usercode/test_imports_and_files.py::test_a_log_that_a_module_has_started_anew_gets_each_record_once`
