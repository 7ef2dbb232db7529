# An item that on_error replaced counted as proof that its node could map
- **Found by:** an independent model tester, at b040fc4 (`sick_node_drops_sound_items`, `dead_shot_vouches_for_outage`).
- **How it showed:** sound items were replaced although a healthy node could map them (25 for 32). With the data missing everywhere, the call returned the sum of 64 stand-ins.
- **Cause:** a map in which the worker had replaced every item confirmed its node's failures, and its items served as probes.
- **Fix:** a worker says which items of each map it replaced. Only the others are evidence, or are used as probes. Failures in a spell in which a sound item failed too do not count.
  While some node has not tried an item that is at fault, its stand-in waits until all else is mapped. If a node on which it failed has by then failed at an item that succeeded elsewhere, it is tried there first.
  To map a stand-in again after it was merged was not built, since pieces never change.
  Failed retries of other items used up a node's 16 trials for a first success, so a job failed with sound items untried (simulator seed 18436). Only a trial's own failure counts now.
- **Cost:** on a cluster with more nodes than tries, `on_error` sees a crash or an `OSError` only at the end of the job or stage. A job in which `fn` never returns, and some item raises `OSError`, now fails.
- **Test:** `tests/core/test_stand_ins.py`, `tests/usercode/test_blame.py::test_a_stand_in_does_not_show_that_a_node_can_read`
