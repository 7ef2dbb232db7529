# A checkpoint resumed stale work after a variable that a library had found unset was set
- **Found by:** the project's own review.
- **How it showed:** 9 for 63, once `LOGNAME` was set for `getpass.getuser`.
- **Cause:** What is missing and then written is no input. A variable has no path, and neither has the sign that ends a task, which counts as a write.
- **Fix:** That rule applies only to files.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_variable_that_a_library_found_unset`
