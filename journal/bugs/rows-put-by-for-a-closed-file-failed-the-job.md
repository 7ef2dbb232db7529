# Rows put by for a closed file failed the job

Found by an independent model tester at 176c70dd. The script closed its redirected output with a line open, long after the items had ended. 90993cce did not have it.

**Cause.** Nothing ended that line.

**Fix.** While rows are put by, a text file's `close` writes them first. A lasting stand-in would keep a dropped file open.

**Test.** `test_closing_a_file_ends_its_last_line`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** None.
