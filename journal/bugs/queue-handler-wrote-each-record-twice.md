# A module's QueueHandler wrote each record twice
- **Found by:** an independent model tester.
- **How it showed:** With a `QueueListener` that the module starts, each of `fn`'s records was in the file twice. With one that the script starts, a logger that does not propagate lost them.
- **Cause:** The worker's import made its own queue, and the caller's handler got the record as well.
- **Fix:** Workers drop a `QueueHandler`, as they do a rotating one.
- **Cost:** None.
- **Test:** `tests/answers/test_modules_logs.py`
