# Workers' output was lost if its reader paused

- **Found by:** an independent model tester, at b040fc4 (`prints_lost_at_exit`).
- **How it showed:** Behind a pager, 1,144 of 4,000 lines arrived, with no notice.
- **Cause:** A call waited one second for the printing thread, and nothing waited for it at exit.
- **Fix:** A blocking call waits for its output until its deadline, and `close` and exit wait for all of it. After Ctrl-C or `JobTimeout` they wait one second, and exit says that it drops the rest.
- **Cost:** A call is as slow as its reader, as a loop is.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_output_waits_for_a_reader_that_pauses`
