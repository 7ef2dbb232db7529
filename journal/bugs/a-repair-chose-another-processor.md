# A repair ran on another kind of processor

**Found by** a model tester, at 90993cce.

**How it showed.** A repair raised `InputChanged` although a node of the first run's kind was up.

**Cause.** It preferred nodes like the caller, as any job does.

**Fix.** It prefers the kind on which the first run ended.

**Not taken.** Waiting for that kind where none answers: most values have the same bits on any.

**Cost.** None.

**Test.** `tests/faults/test_persisted_values.py`.
