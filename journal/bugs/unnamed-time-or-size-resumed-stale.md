# A checkpoint missed a time that was taken by index, and a size that was taken by `seek`
- **Found by:** an independent model tester (`unnamed_time_or_size_resumes_stale`).
- **How it showed:** 8 for 16 with `os.stat(path)[8]`, and 16 for 32 with `seek(0, 2)` in a file opened with "r+".
- **Cause:** Times counted only if the job's code named one. The tracer stops at neither `lseek` nor `fstat`.
- **Fix:** A watched worker tells when the user's code indexes or unpacks a `stat_result`, but for its size. A file that is opened for updating and closed unchanged counts as looked at, unless another task changes it.
- **Cost:** Such a file must keep its mtime.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_file_with_other_times_counts_by_what_the_job_saw_of_it`, `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`
