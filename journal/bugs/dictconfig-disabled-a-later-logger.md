# `dictConfig` disabled a later module's logger

- **Found by:** an independent model tester.
- **How it showed:** 8 of 16 lines, with no error.
- **Cause:** `dictConfig` disables the loggers that exist, and a worker imports in the order in which `fn` names the modules.
- **Fix:** The caller sends the names of its disabled loggers with its levels. After the imports that load a job, a worker enables all others.
- **Cost:** None.
- **Test:** `tests/answers/test_modules_logs.py`, "another order of imports"
