# A rebuild missed an input that was linked or locked

**Found by** an independent model tester, while the first fixes were being made.

**How it showed.** 200 for 2, after an edit and a restart. `build` had linked its input into a temporary folder for a program, or had opened it with `"a"` for a lock.

**Cause.** Paths in the worker's temporary folder were passed over before their links were followed. And only a path's first open counted.

**Fix.** Links in that folder are followed. A file that was opened to append becomes an input when it is opened to be read.

**Cost.** A build that reads the log to which it appends cannot be repeated.

**Test.** `tests/answers/test_values_that_last.py`.
