# `ulimit -u` passes for a ban on `ptrace`
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `persist(live=True)` failed on eight workers, and finished on two under the same limit.
- **Cause:** The tracer's failed fork is kept as a lasting refusal, so the node never halves its workers.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/limits/ulimit_u_passes_for_a_ban_on_ptrace.py`, expected to fail.
