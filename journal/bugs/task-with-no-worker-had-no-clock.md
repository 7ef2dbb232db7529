# A paused zygote hung a job beside a healthy node
- **Found by:** an independent model tester, at b040fc4 (`paused_zygote_hangs_job`).
- **How it showed:** 38 of 40 items mapped after 150 s.
- **Cause:** only a worker with a process id was sampled, so its task was never seen to stand still.
- **Fix:** a task's clock runs from when it is handed out.
- **Cost:** none known.
- **Test:** `tests/nodes/test_stuck_zygote.py`
