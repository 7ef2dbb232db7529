# A reset sent a global with a computed name again
- **Found by:** the project's own testing. It was a known issue at 90993cce.
- **How it showed:** after 4 s of resets, a live node that had finished no item fetched a 60 MB global a second time.
- **Cause:** such a global is an answer to a worker's question, and goes with its job. A node forgot a lost caller's job after 2 s unless it had finished work.
- **Fix:** a job with 1 MiB of answers or more is kept for a minute, as its blocks would be.
- **Cost:** if its caller was killed, that job stays listed for the minute. It has no workers, and its inputs go to disk if another job needs the memory. Under 1 MiB of answers is still sent again.
- **Test:** `test_a_lost_callers_job_is_kept_for_a_minute_if_it_has_fetched_a_large_global`.
