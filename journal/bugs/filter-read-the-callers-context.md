# A log's filter read the caller's context variables

- **Found by:** the project's own review of an open bug (`handlers_filter_reads_the_callers_context`).
- **How it showed:** Every line of a rotating log had shot -1.
- **Cause:** The caller writes such a log, and ran the filter in its own context.
- **Fix:** A record carries the context variables that are globals of a module and hold plain data, and the caller sets them while it handles that. The filter stays in the caller, so one that counts lines still sees them all.
- **Still open:** Other values, as in the script now.
- **Later:** A run showed the same for a `threading.local` in a module of the user's. Its plain data now travels too (`test_and_the_items_thread_local_data`).
- **Cost:** Only in workers that have left a handler to the caller: a search of the modules for each new variable, and lines that differ in their context are no longer folded.
- **Test:** `tests/usercode/test_child_programs_and_logs.py::test_a_filter_that_runs_in_the_caller_has_the_items_context`
