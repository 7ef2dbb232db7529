# Failed jobs kept their copies of the inputs

**Found by** an independent model tester, at 90993cce.

**How it showed.** Twelve failed `Job`s with models of 80 MB held 1 GB after their cluster had closed.

**Cause.** The exception's frames led to the packed job, which only blocking calls emptied.

**Fix.** A submitted job that has failed empties it too, once its report is made, and treefold's frames in the traceback lose their variables.

**Not taken.** Emptying the packed job alone. It freed the copies, but the script still grew by 972 MB: the frames also held `fn`, and so the models themselves.

**Cost.** None. An exception of the last step still refers to `fn` itself through closures, though to no copy.

**Test.** `tests/usercode/test_failed_jobs_let_go.py`.
