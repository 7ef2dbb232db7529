# treefold's thread wrote in the middle of the script's prints and forks

**Found by** an independent model tester, at 90993cce.

**How it showed.** 380 of 404,000 rows were damaged, and a forked child hung on the lock of `sys.stdout`.

**Cause.** The thread wrote between the several writes of one `print`, and could be inside the stream at a fork.

**Fix.** `_report/whole_lines` stands in for the `write` of Python's own streams, so the thread knows when a line is open. A fork waits until the thread is outside.

**Cost** (not measured). Each write of the script's to those streams goes through Python code, and a fork waits for a slow reader. A line that stays open for over 5 s is still cut, since the script may be waiting for the job.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_a_workers_line_waits_for_the_end_of_the_scripts`, `test_a_fork_inherits_no_lock_of_a_stream`.
