# A plain log or a helper program cost a job its checkpoint, or its result
- **Found by:** an independent model tester (`unused_or_unbuffered_c_log_fails_the_job`, `output_redirected_to_a_log_fails_the_job`, `helper_server_with_a_stdin_pipe_fails_the_job`, `tee_or_a_killed_solver_fails_a_healthy_job`).
- **How it showed:** No item was saved, and one killed worker failed the job. With a helper on a pipe it failed with no fault at all.
- **Cause:** Every descriptor that could not be accounted for counted as a buffer, and every program with a pipe had to exit with 0.
- **Fix:** Only a known writer counts: one of a list of libraries, if it has been written to, an HDF5, netCDF or Parquet file that is open for writing, a `__del__` that writes, and a running program whose pipe has had a byte. An exit status is ignored, as a loop ignores it. A program's output is lost only if it is still at work after 15 s.
- **Cost:** A kill silently loses what Fortran, C++ or an unknown library buffers, as it did in the last release. A program that was never fed and does not end delays the result by 1 s, and one that was fed by 15 s. One that only sleeps or waits for a network that long is ended without an error. An HDF5 file counts even if each item flushes it.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_kill_costs_only_time_if_nothing_is_held_back`, `::test_other_programs_on_a_pipe_lose_nothing_and_fail_nothing`
