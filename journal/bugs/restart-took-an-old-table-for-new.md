# A restart took an old table for a new one

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. All 100 old rows of a table that items append to were gone, with status 0.

- **Cause.** A file counted as new unless a task said that it had found it. A worker says so only once, and a long note is split.
- **Fix.** A task says when it has found a file missing, and only that counts.
- **Cost.** One more entry for each new file in a watched task's note.
- **Test.** The row `rows-twice` of `test_a_restart_that_would_be_misled_is_stopped`.
