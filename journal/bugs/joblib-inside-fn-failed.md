# joblib inside `fn` failed the job

**Found by** an independent model tester, at 90993cce.

**How it showed.** `n_jobs=2` ended after 20 s with "fn left LokyProcess-2 running".

**Cause.** A pool was known only by its pipes, which missed loky's.

**Fix.** A task does not wait for a `multiprocessing` process that a library has started.

**Cost** (not measured). Work that a library leaves to such a process is not waited for, as with its threads.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_a_librarys_idle_pool_is_not_waited_for`.
