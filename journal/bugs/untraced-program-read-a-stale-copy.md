# On a node that forbids `ptrace`, a program read a stale copy of the working folder
- **Found by:** an independent model tester (`untraced_program_reads_a_stale_copy`).
- **How it showed:** 1 for 5, with no error.
- **Cause:** Only a tracer saw what another process reads.
- **Fix:** Before the job's first fork or program there, the whole folder is compared, and the node sits out if it differs or is too large. A program in another folder, or a library's own, counts only if its command names something in the caller's.
- **Not done:** Compiled code in the worker itself.
- **Cost:** Such a node also sits out for a file that the program would not read, such as a log or an earlier call's output. Each worker reads up to 1 GiB for each job.
- **Test:** `tests/usercode/test_other_files.py::test_without_ptrace_a_job_runs_only_in_a_true_copy`
