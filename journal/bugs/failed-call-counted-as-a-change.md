# A failed call counted as a change

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. After `mv note shots`, whose first rename fails, a restart deleted the old files in `shots`. A failed rename across disks also spoilt the kept original.

- **Cause.** Changes are noted beforehand, and were never withdrawn.
- **Fix.** The tracer awaits each change's outcome. An original that is kept by a link is copied before any write to its inode, so a rename copies nothing.
- **Cost.** One more stop for each change.
- **Test.** `test_a_failed_call_has_changed_nothing`, `test_an_older_file_is_copied_only_if_it_is_written_under_its_new_name`.
