# Live and loaded datasets kept an accessor's old result

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 32 where a loop gives 48, over live values. Over plain ones, 48, 48 and 32 for 48, 24 and 16.

**Cause.** xarray keeps the user's accessor in a dataset from its first use. The user's code in a value was listed only when that was made.

**Fix.** After each task a worker looks for code that its values have gained. A loaded value is then dropped. For a live one the caller is told, once for each node, and from then on checks what that code reads.

**Still open.** Values in `scratch=` are not searched. After `submit`, a change in place that comes before the worker's news is taken for the first state.

**Cost.** A loaded value is walked after each task.

**Test.** `tests/answers/test_values_that_last.py`.
