# A resume played the rows of items that it had not resumed

Found by an independent model tester, after output was first kept with saves. A list cut from 40 items to 32 printed 40 rows. A failed item's row, from a file since repaired, came beside the right one.

- **Cause.** Kept lines named no item, so all were played.
- **Fix.** A node sends each print and record with the task that its worker is on. A resume plays and keeps only those of resumed items, and those of no task.
- **Rejected.** To start afresh unless every saved item is resumed would cost saves, and leave the failed item's row.
- **Limit.** A print that comes during a task of a call without a checkpoint is still kept by the calls that run beside it, since it may be theirs.
- **Cost.** A job's id and two numbers in each message of output.
- **Tests.** The last two of `tests/checkpoints/test_kept_output.py`.
