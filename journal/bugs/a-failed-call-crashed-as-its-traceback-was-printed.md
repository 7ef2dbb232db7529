# A failed call crashed as its traceback was printed

Found by a test that failed in 3 of 96 runs under load. A checkpointed script whose item raised died of SIGSEGV, halfway through its traceback.

**Cause.** Two threads can end a job with one exception: the one that gets it, and the saver that it stops. Each took treefold's frames out of the traceback by changing `tb_next`. The slower could do so while the main thread was printing, and Python walks the entries with no reference of its own.

**Fix.** The shorter traceback is made of new entries. It costs nothing that shows.

**Test.** `test_a_traceback_that_another_thread_may_be_printing_keeps_its_entries`, in `tests/usercode/test_exceptions_that_travel.py`.
