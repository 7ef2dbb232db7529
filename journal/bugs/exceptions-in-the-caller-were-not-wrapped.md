# Exceptions changed their meaning on the way out of the caller's own steps

- **Found by:** an independent model tester, at b040fc4 (`stop_iteration_ends_callers_loop`, `frozen_exception_on_a_terminal`).
- **How it showed:** `StopIteration` under `verify=` ended the caller's `map`, and a frozen exception became `FrozenInstanceError` on a terminal.
- **Cause:** Only workers' exceptions were turned into `RemoteError`, and the progress bar was a generator's context, which assigns `__traceback__`.
- **Fix:** `call_here` wraps `verify=` and the last step alike, and the bar and the contexts around a task assign nothing.
- **Cost:** None known.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_what_would_end_the_callers_loop_is_a_remote_error`, `test_a_frozen_exception_passes_a_progress_bar`
