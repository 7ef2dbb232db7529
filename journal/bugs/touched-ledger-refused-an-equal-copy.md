# A file that one item touched and another wrote made an equal copy sit out
- **Found by:** an independent model tester (`touched_ledger_refuses_an_equal_copy`). [An earlier fix](touched-stale-file-passed-for-the-jobs.md) had brought it.
- **How it showed:** One item touched and read a file, another appended to it meanwhile, and the job raised `EnvironmentMismatch`.
- **Cause:** The file was digested as the task ended, and only the task's own writes excused it.
- **Fix:** The tracer keeps the file's size, inode, a checksum of its first MiB and, unless it is touched, its mtime. If any has changed, the file is the job's. The mtime alone would not do, since another item's `touch` would then hide a stale file. Another item's write in place, beyond the first MiB of a touched file, still makes the node sit out.
- **Cost:** On nodes whose folder is not proved to be the caller's, the tracer reads up to 2 MiB at each `touch`, and 1 MiB at each rename, of a file that the task has not made.
- **Test:** None. Such a job is [now refused](../copies-of-the-working-folder.md).
