# A `FortranFile` made one killed worker fail the job
- **Found by:** an independent model tester (`fortran_file_fails_the_job`).
- **How it showed:** `JobError`, although every record was on the disk.
- **Cause:** All of `scipy.io` was taken to hold output back.
- **Fix:** Only its netCDF files are.
- **Cost:** None.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_kill_costs_only_time_if_nothing_is_held_back`, `FortranFile`
