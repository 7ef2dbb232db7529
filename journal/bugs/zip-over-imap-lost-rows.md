# `zip` over `imap` lost the rows of open files

**Found by** an independent model tester, at 90993cce.

**How it showed.** The loop took all 200 values, and the xz files held none of their rows.

**Cause.** `zip` never asks for a step after the last value, so the dropped generator cancelled the job before its files were closed.

**Fix.** The last value is yielded only once the job has succeeded.

**Cost** (not measured). The last value waits for the files to close.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_files_are_closed_before_the_last_value_of_imap`.
