# A global that an import fetched needed the module that was being imported
- **Found by:** the project's own CI, once, on Python 3.15 with six workers.
- **How it showed:** `AttributeError: partially initialized module 'plugin'`, while that module's top level fetched a global by a computed name.
- **Cause:** By reading: workers load late globals in one order, and a part that another worker asked for first can need the module.
- **Fix:** None was tried, and the bug is open.
- **Cost:** That one row of the test counts as an expected failure when it ends with that very error.
- **Test:** `tests/answers/test_late_imports.py::test_a_daemon_thread_never_reads_the_imports_values`, the row "it fills the job's cache"
