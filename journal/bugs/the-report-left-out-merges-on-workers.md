# With a checkpoint, the report left out what merges moved
- **Found by:** an independent model tester, at b040fc4 (`report_omits_merges`).
- **How it showed:** It said 0 MB to the node, and the kernel counted 80.
- **Cause:** A merge job's report was never added to the call's.
- **Fix:** It is, without its one item.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_losses.py::test_the_report_counts_what_a_merge_on_a_worker_moves`
