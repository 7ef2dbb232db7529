# Workers' output was lost if its reader paused

- **Found by:** an independent model tester, at b040fc4 (`prints_lost_at_exit`).
- **How it showed:** Behind a pager, 1,144 of 4,000 lines arrived, with no notice.
- **Cause:** A call waited one second for the printing thread, and nothing waited for it at exit.
- **Fix:** A blocking call waits for its output until its deadline, and `close` and exit wait for all of it. After Ctrl-C or `JobTimeout` they wait one second, and exit says that it drops the rest.
- **Cost:** A call is as slow as its reader, as a loop is.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_output_waits_for_a_reader_that_pauses`
- **Found later:** a call hung if its thread held a lock that its stream or log handler takes (`call_hangs_under_the_logs_lock`). A call and `close` now stop waiting once one line has taken three seconds while stdout and stderr have room; exit still waits for it. Printing in the calling thread would have let a stalled reader defeat `timeout`. A job that prints over 16 MiB under such a lock still waits. Test: `test_a_call_returns_while_its_thread_holds_a_lock_that_the_log_needs`.
