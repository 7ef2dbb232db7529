# A bad item was retried for ever, or failed its job, for want of a probe
- **Found by:** the simulator, in seeds 2589, 4176, 5007 and 100012363, after the changes to verdicts that had caused it.
- **How it showed:** a job with `on_error` hung while its last bad item crashed worker after worker. Another failed after a minute, although its nodes had recovered.
- **Cause:** a failure counts only once its node has succeeded again, and with no other item left only a probe can show that. None was sent after failures that were void or outside `fn`, nor after one probe had failed.
- **Fix:** such a retry waits for a probe, and while every node is failing probes are repeated each second.
- **Cost:** none known.
- **Test:** `tests/core/test_simulator.py::test_seeds_that_reach_rare_states_keep_every_promise`
