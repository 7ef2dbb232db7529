# A requeued job that renamed its cleared logs never ended
- **Found by:** an independent model tester (`requeued_job_with_renamed_logs_never_ends`).
- **How it showed:** The script cleared `logs/` as it started, and renamed it at its end. Each resumed run ended with `InputChanged`, and each fresh one met its time limit.
- **Cause:** [The rename counted as a read](script-read-too-few-workers-logs.md) of the lost logs.
- **Fix:** The rename passes, and reading one of the call's other logs under its new name is refused. If there are no others, or a guard would make the next run skip it, the rename is still refused.
- **Cost:** Another program can read too few lines there, as it can without a rename. If the script does read them, the refusal now comes after the rename, so the next run finds the new name taken, as any second run would.
- **Test:** `tests/checkpoints/test_own_writes.py::test_logs_that_the_script_has_cleared_may_be_renamed_but_not_read`
