# Ending orphans held back signals

Found by an independent model tester at 90993cce.

A script started over 20 brief background programs a second. SIGTERM to `treefold run` reached it 32 s late.

**Cause.** The keeper passed signals on only after 50 ms with none, and each SIGCHLD began that wait again.

**Fix.** It passes on those that are due whenever nothing but SIGCHLD is pending.

**Cost.** None known.

**Test.** `test_orphans_that_keep_ending_hold_back_no_signal`.
