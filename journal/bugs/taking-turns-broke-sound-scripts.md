# Taking turns at a stream broke sound scripts

Found by an independent model tester, after the first fixes to output. A captured `sys.stdout.write` could not be sent. A fork under a lock that a log handler needed hung. A line of dots cost each call 5 s. It was also known that a line which stayed open for 5 s was cut.

**Cause.** The stand-in for `write` had no pickle, a fork waited with no limit, and only a clock decided when to stop waiting for a line.

**Fix.** The stand-in travels by name. A fork waits 3 s, or for as long as a reader is slow. A line is given up at once if its thread waits for a job, and gets 100 s if that is at work.
With no limit, a script that polls a file for the job's end would hang. Holding the script's half line back would hide its prompts. So a line that takes over 100 s is still cut.

**Test.** `test_fn_may_hold_the_write_of_a_stream`, `test_a_fork_goes_ahead_under_a_lock_that_the_stream_needs`, `test_no_call_waits_for_a_line_of_dots`, `test_it_waits_longer_unless_the_script_waits_for_the_job`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** A job that prints can end 100 s late if the script leaves a line open and sleeps.
