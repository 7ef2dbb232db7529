# A live value kept the old variable of an enclosing function

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 8, 8 and 8 for 8, 16 and 24. The same variable as a global raised `InputChanged`.

**Cause.** The caller followed a value's functions with empty closures.

**Fix.** They get the caller's cells of the functions around them, so a change raises.

**Cost.** Each call hashes those variables.

**Test.** `tests/answers/test_values_that_last.py`.
