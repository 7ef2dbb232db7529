# A failed print failed other jobs

Found by the developers, by reading. A job that had printed nothing raised `JobError` for another's full disk.

**Cause.** A print did not say whose it was.

**Fix.** The node names the jobs that may have printed it. A failure counts for all whose prints the stream may still have held, and a print between tasks for every job.

**Test.** `test_a_failed_print_spares_a_job_that_printed_nothing`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** A job's id in each message of output.
