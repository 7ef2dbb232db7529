# An import's listing of the script's folder stopped a rebuild

**Found by** an independent model tester, while the first fixes were being made.

**How it showed.** `InputChanged` for that folder, where other files kept coming while `build` tried an optional import.

**Cause.** Python lists a folder of its search path again once that has changed, and the tracer took the listing for the build's.

**Fix.** The watch pauses while the worker looks for a module. The recipe keeps the caller's answer about that module.

**Still open.** Python searches once more after a miss, so a file that comes in that moment can still cause the refusal.

**Cost.** Two more requests to the tracer for each import in a build.

**Test.** `tests/answers/test_values_that_last.py`.
