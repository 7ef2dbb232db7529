# An inherited SIGCHLD made a failed script succeed, or a crash hang

- **Found by:** an independent model tester, at b040fc4 (`failed_script_exits_0`, `blocked_signals_hang_a_crash`).
- **How it showed:** `treefold run` exited with 0 for `exit(3)` where SIGCHLD was ignored. Where it was blocked, a node never saw its worker crash.
- **Cause:** both settings outlast `exec`.
- **Fix:** every `treefold` command resets SIGCHLD and the signal mask.
- **Cost:** none known.
- **Test:** `tests/launch/test_inherited_signals.py`
