# `ulimit -u` passed for a ban on `ptrace`
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `persist(live=True)` failed on eight workers, and finished on two under the same limit.
- **Cause:** The tracer's failed fork is kept as a lasting refusal, so the node never halves its workers.
- **Fix:** A worker that is refused a process for a tracer ends, and its task does not count. The node halves the job's workers, as for any refusal, and at one its error names the limit.
- **Cost:** With room for one worker and no tracer, a job that wants one fails, where some ran unwatched.
- **Test:** `tests/test_large_jobs.py::test_a_worker_with_no_room_for_a_tracer_is_replaced`
