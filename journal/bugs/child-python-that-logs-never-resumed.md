# A job never resumed if `fn` ran a Python whose folder changed between two imports
- **Found by:** CI (`child_python_that_logs_never_resumes`).
- **How it showed:** An unchanged job resumed 0 of 4 items.
- **Cause:** The import system lists a folder again when its mtime has moved, and only the first listing was known to be an import's.
- **Fix:** A later listing that follows a `stat` of the folder is an import's if the next calls go on to another folder of the search path, or load a module.
- **Cost:** None known. If the module that it then finds there is a compiled one, all names in the folder still count.
- **Test:** `tests/checkpoints/test_evidence.py::test_another_python_may_write_beside_its_modules_between_two_imports`
