# A node with hundreds of workers hung for good

- **Found by:** an independent model tester, at b040fc4 (`many_workers_deadlock_the_node`).
- **How it showed:** with 700 workers it answered nobody after 279 forks.
- **Cause:** node and zygote each waited to send on a full socket.
- **Fix:** the zygote queues what it cannot send, and goes on reading. It uses `poll`, since `select` fails on descriptors above 1,023.
- **Cost:** none known.
- **Test:** `tests/nodes/test_membership.py::test_a_zygote_takes_orders_while_its_node_reads_nothing`
