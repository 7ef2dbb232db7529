# Values of a class that only `fn` imports were saved and never resumed
- **Found by:** an independent model tester, at b040fc4 (`class_imported_in_fn_never_resumes`).
- **How it showed:** The log said "this process has no such class", and the next saves deleted them.
- **Cause:** In the first run, unpickling had imported the module in the caller. In the second, nothing had.
- **Fix:** A resume imports the module, if the job's facts match and no other user could have written the file.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_losses.py::test_values_of_a_class_that_only_fn_imports_are_resumed`
