# One task of a job array resumed another's result

Found by an independent model tester. Two tasks shared a folder, and differed only in `$SLURM_ARRAY_TASK_ID`, which only `fn` or its program read.

- **Cause.** A read through a copy of the environment, a library, C or a program is not seen.
- **Fix.** The task's index is always a fact of the call, and part of its script's name.
- **Cost.** An array that is a chain of restarts, as with `--array=1-9%1`, must unset the variable.
- **Test.** `test_a_task_of_a_job_array_resumes_only_its_own_work`.
