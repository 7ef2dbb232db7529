# A checkpoint removed a signal handler that C had set

Found by an independent model tester. Under `treefold run`, a script with `faulthandler.register(SIGUSR1)` was killed by that signal after one call with a checkpoint.

- **Cause.** `signal.getsignal` gives `SIG_DFL` for such a handler, and that was put back.
- **Fix.** The kernel's own action is kept, gets the signal after the save, and is put back between calls.
- **Test.** `test_a_signal_handler_in_c_runs_during_a_call_and_after_it`.
