# A live value was built again from an edited `.py` file

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 24,000 for 8,000, after an edit to a `parameters.py` that `build` ran with `exec` or `runpy`. Likewise 100 for 1, once an optional module had been written.

**Cause.** Every `.py` file was taken for a module that the job brings. And a recipe did not keep the answer that a module was missing.

**Fix.** A source that `build` opens counts, by its syntax tree, and so does one whose bytecode it opens. A mere look counts only for whether it exists, since imports look at the modules that they are sent. The recipe keeps its answers about modules.

**Cost.** A rebuild is refused after a real edit to a source that `build` read only for a warning or a traceback.

**Test.** `tests/answers/test_values_that_last.py`.
