# A late import was refused for setting a flag on first use

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for a plug-in that calls `get_logger()` or a lazy table at its top level, after one read of a zarr array.
- **Cause:** [Daemon threads now keep the job's globals in place](late-import-gave-threads-the-imports-globals.md). The import found its own unset flag, and set it among the job's.
- **Fix:** A function that reads and assigns a global which the import left `None` or `False` gets the caller's value, which the caller's import has set. That alone failed on several workers, since a fetch loaded all that others had fetched, the plug-in's own class too. So an import loads only up to the global that it needs. The earlier fix stays, since the bug before it was a wrong answer.
- **Cost:** Other changes by such an import are still refused: `late_import_registers_twice`. A lazily made registry or connection fails: `late_import_fetches_a_first_use_global`.
- **Test:** `tests/answers/test_late_imports.py`, "it sets up on first use"
