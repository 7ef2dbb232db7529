# A node did not exit while nobody read its log

- **Found by:** an independent model tester, at b040fc4 (`unread_log_blocks_exit`).
- **How it showed:** it was still there 70 s after SIGTERM.
- **Cause:** Python's exit waits for the lock of each log handler and buffer, which the blocked writer held.
- **Fix:** the log is unbuffered, and is not shut down at exit.
- **Cost:** none known.
- **Test:** `tests/nodes/test_membership.py::test_a_node_whose_log_is_not_read_still_leaves`
