# A task of many items failed its job for memory, or slowed it for good
- **Found by:** an independent model tester, at b040fc4 (`task_of_many_items_out_of_memory`, `leak_in_one_task_fails_or_crawls`).
- **How it showed:** `OutOfMemory` for 64 items that each fit, and 20 items a second for 1,500 after one leak.
- **Cause:** the size of a whole span counted as a verdict and as a lasting estimate.
- **Fix:** such a task is mapped in halves. If it ran alone, the estimate returns to what finished tasks have needed. The guess for a last try ends when that task succeeds.
- **Cost:** a few more stops before an item that is too large is named.
- **Test:** `tests/core/test_no_starving.py::test_a_result_of_many_items_that_is_too_large_is_mapped_in_halves`, `test_a_task_of_many_items_that_outgrows_the_node_leaves_no_estimate`
