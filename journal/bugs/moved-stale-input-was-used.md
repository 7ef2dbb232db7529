# A stale input that a program moved after reading, into a folder, or for Fortran was used
- **Found by:** an independent model tester (`stale_input_read_and_then_moved_is_used`, `stale_input_moved_into_a_folder_is_used`, `stale_input_renamed_for_fortran_is_used`).
- **How it showed:** On a node with an old copy of the working folder, `cat gain; mv gain done`, `mv gain work/; cat work/gain` and `mv gain fort.11; cat <>fort.11` gave 9 for 5, with no error.
- **Cause:** [The tracer](touched-stale-file-passed-for-the-jobs.md) forgot a read that came before the rename. It lost the file at the rename that `mv` tries first, which fails. And it took any open for update for a write.
- **Fix:** An old file that the task reads, and touches or renames in either order, is compared unless it has been [written since](touched-ledger-refused-an-equal-copy.md). It is kept under both names of a rename, and its inode shows which holds. A touched file of over 1 MiB that is then opened for update is still let go, since a write to it might not show.
- **Cost:** One more digest on each side, only on nodes whose folder is not proved to be the caller's.
- **Test:** `tests/usercode/test_a_jobs_own_files.py::test_nothing_makes_a_stale_file_the_jobs`
