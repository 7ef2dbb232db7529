# A full disk lost rows, and the job succeeded

**Found by** an independent model tester, at 90993cce.

**How it showed.** 2,772 of 3,072 rows of a kept file, and 554 of 1,024 printed ones, were missing after a restart that succeeded.

**Cause.** Workers swallowed a failed flush. The caller only printed a traceback for a failed write, and ignored a broken pipe.

**Fix.** Both are a `JobError`, and stop saves. A worker remembers every failed flush of its task, since a second one may succeed without the bytes.

**Cost** (not measured). A job under `| head` now fails, as a loop does. A print does not say whose it is, so all running calls of that `Cluster` fail.

**Test.** `tests/report/test_output_is_not_lost.py`: the two tests with `cannot_be` in their names.
