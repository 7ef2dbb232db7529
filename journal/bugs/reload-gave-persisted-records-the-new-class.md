# A reload gave persisted records the new class

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 3.0 for 3000.0: old fields under new methods. After an edited comment, a mere read raised `ImpureFunction`.

**Cause.** A value names its class by module and name, which led to the new one. That was then fetched in mid-task, and its members seemed to be changes to its namesake's.

**Fix.** Each series resolves its names to the objects that they meant when it was made, in jobs and in fetches. A class that a reload has replaced travels with its successor.

**Cost.** Values with the user's classes load through a `find_class` in Python.

**Test.** `tests/answers/test_values_that_last.py`.
