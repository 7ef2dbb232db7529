# A call that was empty or refused showed an earlier call's report

- **Found by:** an independent model tester, at b040fc4 (`last_report_of_another_call`, `refused_job_has_no_report`, `child_processes_lose_reports`).
- **How it showed:** `last_report().bad_items` listed the call before's items, `--report` kept the last run's success, and forked children saved none.
- **Cause:** A report was registered only for a job that was launched, for all threads at once, and was saved by a thread that a forked child does not wait for.
- **Fix:** `_driver/call` gives each call its report on entry, for its own thread, and saves it before a blocking call returns. It also records an error of the caller's own last step. Making it the last report on entry failed: a generator's own calls replaced it, and a generator that read it hung. So it becomes that as the call returns.
- **Cost:** Under `--report`, a blocking call waits up to 0.5 s for a silent node's last counts. Empty and refused calls take a number.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_every_call_has_its_own_report`, `test_run_saves_the_reports_of_refused_calls_and_of_forked_children`
