# An open line held up jobs that were awaited

Found by an independent model tester at 176c70dd. Behind a line of the script's, queued jobs never began, a poll by `wait(timeout=0)` never ended, and `result(timeout=4)` timed out. 90993cce did not have it.

**Cause.** A job whose end nobody could see waits for the line, and these three went unseen.

**Fix.** A queue and a passing waiter count as waiting. A timeout of over a second ends the line, and so does `job.report`. To end it at any timed wait was tried, and cut the rows of scripts that only poll.

**Test.** `test_queued_jobs_start_behind_an_open_line` and the two before it, in `tests/report/test_output_is_not_lost.py`.

**Cost.** While jobs queue, a line that stays open for 5 s can be cut.
