# A caller that was paused as its job began made other jobs crawl
- **Found by:** an independent model tester (`paused_callers_promise_slows_others`).
- **How it showed:** Another user's job of 17 s timed out after 45.
- **Cause:** Memory stayed promised to blocks that the silent caller had not named, and a promise cannot go to disk.
- **Fix:** The promise ends with the caller's silence. When it is back, the rest of its blocks are admitted again, ahead of the queue.
- **Cost:** The caller that is back may wait for others' running items.
- **Test:** `tests/core/test_sharing_a_node.py::test_a_silent_caller_keeps_no_memory_for_blocks_that_it_has_not_named`
