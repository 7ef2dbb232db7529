# A separate node took a healthy run
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A second node with the same key and state folder killed the run's attempt, and drove it alone.
- **Cause:** A ticket from disk comes with no count of nodes, and one node is more than half of none.
- **Fix:** A node that has had no news goes by the store's heartbeat.
- **Cost:** After all nodes have restarted, a run goes on up to 6 s later.
- **Test:** `tests/sharing/test_ends_of_runs.py::test_a_node_that_only_has_the_ticket_leaves_a_healthy_run_alone`
