# A requeued job that renames its cleared logs never ends (open)
- **Found by:** an independent model tester (`requeued_job_with_renamed_logs_never_ends`). Another broke our fix (`moved_logs_are_read_short_after_the_refusal`, `program_reads_renamed_logs_short`, `renamed_logs_fail_every_later_run`).
- **How it showed:** The script cleared `logs/` as it started, and renamed it at its end. Each resumed run ended with `InputChanged`, and each fresh one met its time limit.
- **Cause:** [The rename counts as a read](script-read-too-few-workers-logs.md) of the lost logs.
- **Fix:** None. We let the rename pass and refused reads under the new name, and have undone that. The short logs stayed under that name, where `cat` read 32 lines of 48 with no error. So did the next run after `shutil.move`, and with `os.rename` every later run failed on the taken name. The tests that came with the attempt removed or guarded that name, which hid this, so the earlier test is back.
- **Cost:** The bug [stays open](../open-bugs.md).
- **Since:** [Every changed output is refused](../files-that-items-left.md), and `ignore_files=` lets such a job end. `tests/checkpoints/test_left_files.py` holds that.
