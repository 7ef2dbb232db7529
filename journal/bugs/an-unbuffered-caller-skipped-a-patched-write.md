# An unbuffered caller skipped a patched write

Found by an independent model tester at 176c70dd. Under `python -u`, a log kept by wrapping `sys.stdout.write` got no row. 90993cce did not have it.

**Cause.** Rows went straight to the descriptor, so that a signal could not cut them.

**Fix.** Such a stream gets them through its `write`, in small pieces.

**Test.** `tests/report/test_unbuffered_caller.py`.

**Cost.** More writes for such a stream.
