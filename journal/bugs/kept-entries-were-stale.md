# A cached function's entry served a later call whose inputs had changed

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** Seventeen programs got the first call's value, or a mix. One sum had three velocity models: 96, 87 and 85 for 96, 48 and 32.

**Cause.** An entry was kept unless a list of its inputs had changed. The list lacked a cached property's file, an accessor's and an unpickled object's globals, a solver in scratch space, a frozen object's identity, the clock, a context that `fn` set, a logger's level and a folder's time.

**Fix.** [Entries last one call](../what-lasts-between-calls.md).

**Cost.** A Devito solver that only workers cache takes 4.25 times as long an iteration. The report names the two remedies.

**Test.** `tests/answers/test_nothing_is_stale.py`.
