# A module's loguru file lost the workers' lines
- **Found by:** an independent model tester.
- **How it showed:** After `logger.add("shots.log", mode="w")` at the top of a module, 0 of 12 lines were left.
- **Cause:** Workers appended to the file, and the caller went on from its old position.
- **Fix:** As for `logging`, a file that keeps a position or rotates is left to the caller, and workers send it their lines. Setting `O_APPEND` in the caller was rejected: it does not cover `delay=True` or rotation. structlog has neither, so its file gets that flag.
- **Cost:** Those lines share the 4 MiB that a node keeps for a paused caller. A rotation function of the user's sees only the time of such a line's record. Other libraries have [their own fix](library-kept-a-modules-file.md).
- **Test:** `tests/answers/test_modules_logs.py`
