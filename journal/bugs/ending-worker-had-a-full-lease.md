# A worker with an open log overwrote what imap's loop had written
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The loop wrote 5.0 to ten records, and one had 1.0.
- **Cause:** A worker with unfinished output cannot be killed in mid-item, so it got a fresh lease for all files.
- **Fix:** If it has lost its item, or the job has no lease, its item may change only the files that earlier tasks left unfinished. Any other change raises `PermissionError`, which ends the item. No store can be refused, so its handler of the node's signal makes its shared maps private.
- **Cost:** Rows that such an item has moved into a local variable, for a file that it has yet to open, are lost with it. Compiled code that is in a loop of such stores goes on until it returns to Python.
- **Test:** `tests/faults/test_no_lease.py::test_a_worker_that_is_ending_finishes_its_log_and_changes_no_other_file`
