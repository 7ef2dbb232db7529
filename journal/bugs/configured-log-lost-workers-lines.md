# A configured log lost all workers' lines

- **Found by:** an independent model tester (`configured_log_loses_all_workers_lines`). b040fc4 does not have it.
- **How it showed:** A module set up a rotating or `"w"` log with `dictConfig` or `basicConfig(force=True)`, and no record of any worker arrived.
- **Cause:** Those calls remove the handler that forwards records. The file's handler was then left to the caller, with nothing to send it records.
- **Fix:** After each import, the forwarder is put where the records of every logger that has lost a handler end up. It is not put back otherwise, since a handler that feeds loguru or a server would then get each record twice.
- **Cost:** None.
- **Test:** `tests/answers/test_modules_logs.py::test_each_line_is_in_the_file_once`
