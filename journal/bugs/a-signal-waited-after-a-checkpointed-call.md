# After a call with a checkpoint, a signal no longer ended the script at once

- **Found by:** an independent model tester, at b040fc4 (`signal_waits_after_a_checkpointed_call`).
- **How it showed:** 30 s after SIGTERM to `treefold run`, a script with no job running was still in a long call of compiled code.
- **Cause:** the handlers that save before a signal stayed for good, and Python runs a handler only once compiled code returns.
- **Fix:** while no call with a checkpoint is running, a signal whose action was the default has that action again. A submitted job ends on another thread, which may not call
  `signal.signal`, so the switch is made with `PyOS_setsig`.
- **Cost:** none known.
- **Test:** `tests/launch/test_batch_jobs.py::test_a_signal_ends_compiled_code_at_once_when_no_call_is_saving`
