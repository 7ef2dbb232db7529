# A caller that was back from a pause waited although a node was free
- **Found by:** an independent model tester (`resumed_caller_waits_although_a_node_is_free`).
- **How it showed:** Its job waited for another user's to end. In the simulator, two such jobs waited for each other for ever.
- **Cause:** A job that had [lost its promised memory](caller-back-from-a-pause-stopped-others.md) on a node still said "fetching", so other nodes kept that one as their source.
- **Fix:** It says "waiting" until it is admitted again, and its driver goes round it.
- **Cost:** After such a pause the job's items are shared out again.
- **Test:** `tests/core/test_sharing_a_node.py::test_a_caller_that_is_back_runs_on_the_node_that_has_room` and `test_two_callers_that_are_back_do_not_wait_for_each_other`
