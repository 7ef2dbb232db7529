# A paused node's HDF5 file failed the job
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `BlockingIOError` after 13 s beside a sound node, or a stand-in for a sound item.
- **Cause:** The paused attempt held HDF5's lock, and each repeat failed at once.
- **Fix:** A traced repeat that empties an HDF5 file gets a new inode. Other locks must not split, since they may guard more than their file. So a `BlockingIOError` counts against nobody while a silent node may be in that item, which is tried again every 10 s. At first any error with the word "lock" did, and "no GPS lock" hung a tester's job.
- **Cost:** Such an item waits for that node. A local node has no tracer, and so waits too. SQLite's `OperationalError` still fails the job, unless `retry_on=` has it.
- **Test:** `tests/faults/test_no_lease.py::test_a_repeat_finishes_although_a_paused_attempt_has_its_files_lock`
