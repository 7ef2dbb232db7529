# Failed jobs kept their copies of the inputs

**Found by** an independent model tester, at 90993cce.

**How it showed.** Twelve failed `Job`s with models of 80 MB held 1 GB after their cluster had closed.

**Cause.** The exception's frames led to the packed job, which only blocking calls emptied.

**Fix.** A submitted job that has failed empties it too, once its report is made.

**Not taken.** Clearing the frames, which would also take the user's variables from a debugger.

**Cost.** None.

**Test.** `tests/usercode/test_failed_jobs_let_go.py`.
