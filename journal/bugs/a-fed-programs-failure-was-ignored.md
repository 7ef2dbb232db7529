# A fed program's failure was ignored

Found by the developers, who had listed it as open. `sort -o /dev/full`, fed by items and left open, lost every row, and the job succeeded.

**Cause.** Only the program's end was waited for. One that had ended in mid-job was forgotten.

**Fix.** A status other than 0 fails the job, unless user code has collected it or has signalled the program. SIGPIPE is allowed before a pipeline's last program.

**Test.** `test_its_failure_fails_the_job_unless_it_is_listed` and the next, in `tests/usercode/test_files_left_open.py`. The first replaces a test that demanded the old behaviour.

**Cost.** A server that crashes at the end of its input, or a `grep` that finds nothing, now needs `ignore_files=`. Nothing tells those from a failed last write.
