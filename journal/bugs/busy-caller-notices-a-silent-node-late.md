# A busy caller noticed a silent node late
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** On 1,050 nodes, a paused machine counted as lost after about 30 s, where the manual says 2.
- **Cause:** A node's silence was excused for 50 times the lag of its loop and the caller's.
- **Fix:** [Its socket and the other nodes' heartbeats time it](../silence.md), so the caller's lag does not count.
- **Cost:** A node that is starved while others run is given up sooner.
- **Test:** `tests/faults/test_no_false_suspicion.py::test_a_busy_driver_soon_notices_the_silent_node_and_no_other`, and `tests/core/test_verdicts.py::test_no_lag_of_the_callers_hides_a_silent_node`
