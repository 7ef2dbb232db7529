# The last usable node left without an heir

- **Found by:** an independent model tester.
- **How it showed:** A checkpointed call ended with `NoNodesLeft` when its node was drained beside one that was too small for it. Beside a node of another kind, a job started again at once.
- **Cause:** Any other node counted as an heir. After SIGTERM a node did not ask at all. `Kinds` waited only if something had been delivered.
- **Fix:** Only nodes that could run the job count, and SIGTERM waits its minute. A leaving node's work earns the same wait as delivered work: as long as it took, up to a minute.
- **Cost:** An heir that comes later than that finds the job started again. A whole minute would lose more than it saves on a short job.
- **Test:** `tests/nodes/test_leaving.py::test_a_node_that_sits_the_call_out_is_no_heir`, `tests/core/test_goals.py::test_a_drained_node_waits_for_an_heir_of_its_kind_as_long_as_its_work_took`
