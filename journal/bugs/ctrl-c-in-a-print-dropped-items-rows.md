# Ctrl-C in a print dropped items' rows

Found by an independent model tester at 176c70dd. A script caught Ctrl-C in its own `print`, and the job succeeded with 39,275 of 40,000 rows. 90993cce did not have it.

**Cause.** That `print` was writing the rows that had been put by, and only an `Exception` counted as a failed write.

**Fix.** Any interruption fails the job. To write the text again would repeat an unknown part of it.

**Test.** `test_so_does_a_row_that_ctrl_c_cuts_off_in_the_scripts_thread`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** That job raises `JobError`.
