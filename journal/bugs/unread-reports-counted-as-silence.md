# Nodes were counted lost while their reports lay unread
- **Found by:** a run of `out=` on 300 machines with no fault, at dd314aff.
- **How it showed:** 101 nodes went silent in the round, and came back.
- **Cause:** Inferred, and repeated on four nodes. One long turn of reading shows neither as a pause nor as lag, and the nodes that were read first are overdue at its end.
- **Fix:** [No verdict while a node's socket has unread bytes](../silence.md), for up to 30 s.
- **Cost:** One `poll` before a verdict.
- **Test:** `tests/faults/test_no_false_suspicion.py::test_a_driver_that_is_behind_with_its_reading_blames_no_node`
