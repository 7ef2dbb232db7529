# A hung $TMPDIR stopped workers that never used it
- **Found by:** an independent model tester (`hung_tmpdir_stops_workers_that_never_use_it`).
- **How it showed:** after `fsfreeze` in mid-job the workers hung, and the job timed out.
- **Cause:** every task called `mkdir` and `unlink`, which wait on a frozen disk even if they are bound to fail.
- **Fix:** look first, and write only if there is something to do.
- **Attempts that failed:** none.
- **Cost:** a worker's first task still makes its folder and record, and every task looks at them.
- **Test:** `tests/nodes/test_temporary_files.py::test_later_tasks_that_make_no_file_write_nothing_to_a_disk_that_may_hang`
