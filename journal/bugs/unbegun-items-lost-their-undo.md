# A reset made repeats count as first attempts
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** After a reset of 0.7 s, repeats that failed left finished results empty.
- **Cause:** To save tracing (61 ms of I/O for 0.7), items that a dead node had last reported as unbegun were no repeats. But a reset looks like a death, and that node went on under its lease.
- **Fix:** That rule is taken back. Even after a real death, the items of the last heartbeat lost their undo.
- **Cost:** All of a lost node's items stop at every system call again, if they write.
- **Test:** `tests/faults/test_no_lease.py::test_an_item_that_its_dead_node_had_not_reported_is_a_repeat`
