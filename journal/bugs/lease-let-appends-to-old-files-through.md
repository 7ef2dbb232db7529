# A cut-off node appended to the next call's table
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The tables of iterations 2 and 4 had rows of iteration 1.
- **Cause:** An append needed no lease if the file was older than the task, and `"w"` does not change a file's birth.
- **Fix:** Every append waits.
- **Cost:** Items that log to a file stop while the caller is paused.
- **Test:** `tests/faults/test_no_lease.py::test_every_change_waits_for_a_paused_caller`
