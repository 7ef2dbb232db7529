# A forked pool hung on an imported function

Found by an independent model tester, after the first fixes to 90993cce. `fn` gave a forked `Pool` a function that the script had by `from helpers import inner`, and the job hung.

**Cause.** No code named `helpers.inner`, so the worker's module lacked it. The child could not fetch it as it unpickled its task, and died.

**Fix.** Before a fork, a worker fetches the globals under which the job's own functions and classes were defined.

**Test.** `tests/usercode/test_forked_pools.py`.

**Cost.** One question to the caller for each such name, in a job that forks.
