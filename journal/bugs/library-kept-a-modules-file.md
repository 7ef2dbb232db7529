# The caller overwrote the workers' lines in a file that a library kept
- **Found by:** the project's own review, after the same with loguru.
- **How it showed:** A module opened a log with `"w"` and gave it to a library. The caller's next lines left none of the workers' 12.
- **Cause:** Workers appended, and the caller's descriptor went on from its old position.
- **Fix:** A worker whose task has written to such a file tells the caller, which sets `O_APPEND` on its own descriptors of it. A file that no task writes to is left alone, since the caller may seek in it.
- **Cost:** One question for each node and job. What the caller writes while the first such task still runs, as it can under `submit`, may overwrite that task's lines.
- **Test:** `tests/answers/test_modules_logs.py`, "another library"
