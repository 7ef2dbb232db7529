# A live value's rebuild emptied a file that the value used
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Two calls at once gave 389,000 for 480,000. A rebuild that timed out left an empty file.
- **Cause:** An item moved from its busy worker and was built again, as part of a task that was no repeat.
- **Fix:** Calls take turns at live values whose builds write in place. A rebuild is a repeat, and writes a new inode unless the file is locked. A node that is silent meanwhile drops its work, since it may read a file in mid-rebuild (a tester got 22 for 32). A value whose file has become shorter than its build left it is built again, since a node may have died in a rebuild (26 for 30). A file that keeps its size shows nothing. A rebuild obeys the lease under `on_error` too. A tester at once found a deadlock in the first form, where a repair waited behind the call that needed it.
- **Cost:** Such calls do not run side by side. A call waits for an `imap` only until that has mapped ahead, since its loop may have made the call, and a repair waits for nothing. So builds can still overlap there.
- **Test:** `tests/faults/test_rewritten_files.py::test_calls_take_turns_at_values_whose_builds_rewrite_files_but_a_repair_does_not`
