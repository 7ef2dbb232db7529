# A verdict did not wait for the healthy node while it was paused or busy
- **Found by:** an independent model tester, at b040fc4 (`verdict_does_not_wait_for_a_paused_node`, `verdict_does_not_wait_for_a_busy_node`).
- **How it showed:** one of two nodes lacked every fifth file. During a 6 s pause of the other, `on_error` replaced 15 sound items.
- **Cause:** only live nodes counted as rivals, so all retries were used up on the same sick node.
- **Fix:** no verdict comes while a node that has just gone silent, or has stood in, has not tried the item. One that waits for memory is awaited unless two nodes with a clean record agree. Failures on one node alone are no verdict while another can try.
- **Cost:** a bad item's error can come 10 s later, or once a busy node has room.
- **Test:** `tests/core/test_stand_ins.py::test_a_verdict_waits_for_a_node_that_has_just_gone_silent_or_restarts`
