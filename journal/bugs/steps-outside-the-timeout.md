# Some steps of a call ignored `timeout`

- **Found by:** an independent model tester, at b040fc4 (`slow_progress_defeats_timeout`, `accumulate_ignores_timeout_while_drawing`).
- **How it showed:** With a progress function of 1 s, `timeout=3` raised after 30 s. `accumulate` drew from a generator for ever.
- **Cause:** Every queued update was shown before the job was looked at, and the clock started only after drawing and connecting.
- **Fix:** One deadline is fixed on entry, and covers connecting, drawing, hashing and `verify=`. A progress function gets the newest update of each phase.
- **Cost:** A first call's `timeout` includes the start of the embedded node.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_a_slow_progress_function_gets_the_newest_update`, `test_the_timeout_covers_drawing_verifying_and_connecting`
