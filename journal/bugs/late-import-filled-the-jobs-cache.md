# A late import filled the job's cache with the import's value

- **Found by:** an independent model tester.
- **How it showed:** 8 for 40, with no error. `fn` had a pool and loaded a plug-in, whose top level called a cached lookup of a setting by name.
- **Cause:** [An earlier fix](late-import-gave-threads-the-imports-globals.md) gave the importing thread the import's values, also inside the job's own functions.
- **Fix:** A function of the job's gets the job's values, whoever calls it.
- **Cost:** None.
- **Test:** `tests/answers/test_late_imports.py`, "it fills the job's cache"
