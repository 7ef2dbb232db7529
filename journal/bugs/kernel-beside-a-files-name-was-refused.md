# An op that used numba was refused if a value named a file

- **Found by:** an independent model tester (`op_that_writes_nothing_is_refused`).
- **How it showed:** `NotAssociative`, saying that `op` may write files.
- **Cause:** Any library that is not listed counts as a writer when a value names a file.
- **Fix:** numba and numexpr are listed. The tester's other case, a constructor that can read HDF5, [is open](../open-bugs.md).
- **Cost:** A kernel that calls a C function to write that file is now run on trial.
- **Test:** `tests/usercode/test_trial_of_op.py::test_a_kernel_beside_a_files_name_is_no_write`
