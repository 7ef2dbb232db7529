# A compiled module that the node's account could not read failed the job

- **Found by:** an independent model tester, at b040fc4 (`unreadable_compiled_module`).
- **How it showed:** A bare `PermissionError`, although the job had brought the module's bytes.
- **Cause:** A worker read the original unguarded, to see whether it was the same.
- **Fix:** A file that cannot be read is not the same, so the worker uses the bytes that were sent.
- **Cost:** None known.
- **Test:** `tests/usercode/test_imports_and_files.py::test_a_compiled_module_that_the_worker_cannot_read_is_taken_from_the_job`
