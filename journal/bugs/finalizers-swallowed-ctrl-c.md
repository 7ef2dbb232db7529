# Finalizers swallowed Ctrl-C

**Found by** an independent model tester, at 90993cce.

**How it showed.** About one press in five left a loop over an `imap` of arrays running.

**Cause.** A run's memory went back through `weakref.finalize`, in the loop's thread. Python discards an exception there.

**Fix.** That memory, and a dropped `Persisted`, go back through a callback made only of built-in functions, in which no signal handler runs (`_system/freeing`).

**Not taken.** Changing the finalizers that close a call's files. They run once a call, for microseconds.

**Cost.** A dropped `Persisted` is freed up to a second later, or at the next call that persists or reads any. `release()` is as prompt as it was.

**Test.** `tests/answers/test_imap.py`.
