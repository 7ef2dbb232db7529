# A handler beside a rotating file lost its rows

- **Found by:** an independent model tester.
- **How it showed:** 0 of 8 rows, with no error, from a handler that reads a dict in `extra`. One that raises into `fn` no longer did: 28 for 12. A second tester's SQLite handler got 0 of 8 rows after another module had configured only a console.
- **Cause:** [An earlier fix](own-handler-got-records-twice.md) left it to the caller, which has only flattened and folded records.
- **Fix:** It stays in the worker. The record names it by its logger, class and name, and the caller skips its own one. Only a plain `MemoryHandler` is still left to the caller.
- **Cost:** What such a handler keeps in memory stays in the worker, as it does with no rotating file.
- **Test:** `tests/answers/test_modules_logs.py`, "own handler that reads the record" and "console, and a later module's handler"
