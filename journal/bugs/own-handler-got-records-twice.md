# A handler beside a rotating file got each record twice

- **Found by:** an independent model tester.
- **How it showed:** 16 rows for 8, from a `dictConfig` with a rotating file and a handler for a database.
- **Cause:** [An earlier fix](configured-log-lost-workers-lines.md) put the forwarder back, and the caller knows only of files and consoles that a worker has written to them.
- **Fix:** Where the forwarder is put back, an import's handlers that are neither were left to the caller too. That [lost rows](own-handler-lost-its-rows.md), so now they stay, and the caller skips its own.
- **Cost:** See there.
- **Test:** `tests/answers/test_modules_logs.py`, "own handler beside a file"
