# A paused, unbuffered caller lost rows

Found by an independent model tester at d15d7a2e. 90993cce has it too. Under `python -u` into a slow pipe, SIGSTOP and SIGCONT cost up to 10,253 of 40,000 rows, with no error.

**Cause.** Many rows went out in one write, which the signal cut short. A text file over a raw one ignores the count.

**Fix.** The process's own stream is written until all is out. Any other object may lead to it, and gets at most 1,000 characters of whole lines at a time, which a pipe never cuts. A longer line is as exposed there as in a loop.

**Test.** `tests/report/test_unbuffered_caller.py`.

**Cost.** More calls of a redirected stream's `write`.
