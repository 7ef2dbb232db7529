# A configured console kept records from the caller

- **Found by:** an independent model tester.
- **How it showed:** The script's own file got 0 of 8 lines, after a module's `dictConfig` with only a console.
- **Cause:** That call removes the forwarder. [An earlier fix](configured-log-lost-workers-lines.md) put it back only where a handler had been dropped.
- **Fix:** It is put back on the root whenever no handler would then run twice.
- **Cost:** Beside a handler that is no file or console it still is not: `own_handler_keeps_records_from_the_caller`.
- **Test:** `tests/answers/test_modules_logs.py`, "console, and the script's file"
