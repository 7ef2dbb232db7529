# Log records lost their extras

- **Found by:** an independent model tester (`rotating_log_gets_wrong_or_no_lines`). At b040fc4 workers wrote a module's rotating log themselves.
- **How it showed:** With the shot in `extra=`, the log named one shot of eight. With a numpy integer and `%(shot)d`, it stayed empty.
- **Cause:** The caller writes such a log from forwarded records. It folded those by their message alone, and numpy's numbers arrived as text.
- **Fix:** Records are repeats only if their extras are equal too, and numpy's numbers arrive as Python's.
- **Cost:** Records whose extras differ are all shown, even if no format has those. A filter still runs in the caller (`handlers_filter_reads_the_callers_context`).
- **Test:** `tests/report/test_worker_output.py::test_records_whose_extras_differ_are_no_repeats`
