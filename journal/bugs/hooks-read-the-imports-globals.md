# A `__setstate__` read the import's value of a module's global

- **Found by:** an independent model tester, at b040fc4 (`setstate_reads_the_imports_settings`).
- **How it showed:** A solver that rebuilds its factors as it is unpickled solved every frequency at the default one.
- **Cause:** A part's globals and class attributes were assigned only once all its objects had loaded.
- **Fix:** If a part holds an object with a pickling hook of the user's, it is pickled again, with the globals first. Those that hold such objects themselves follow one by one, in the order of their definition. A global that a hook has looked up by a computed name is compared with the caller's afterwards, and refused if it differs. A hook that reads the very global that holds its object still sees the import's.
- **Cost:** Such a job is pickled twice in the caller.
- **Test:** `tests/answers/test_modules_classes.py::test_code_that_runs_as_a_job_loads_reads_the_callers_globals`
