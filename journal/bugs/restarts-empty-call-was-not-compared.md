# A restart's call with no items was not compared

Found by an independent model tester, at 9f12bb3f. A script that skips finished shots got 0 for 28, with status 0.

- **Cause.** An empty call ended before any comparison, and a generator's looks were stored too late.
- **Fix.** Looks are stored as the job begins. An empty call whose number has a save stops the run.
- **Cost.** None.
- **Test.** The row `no-items` of `test_a_restart_that_would_be_misled_is_stopped`.
