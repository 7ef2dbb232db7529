# A worker imported a module from its node's copy of the caller's folder

- **Found by:** an independent model tester, at b040fc4 (`planted_module_on_callers_path`).
- **How it showed:** Another account made the caller's folder under the node's /tmp, with a module that `fn` imports if it exists. Its code ran, and the sum was -10 for 285.
- **Cause:** The caller's `sys.path` was appended to the worker's, so Python's own finder looked there once the caller had said that it had no such module.
- **Fix:** Those folders, and those of the user's packages, have a finder that gives a module only if the caller has it. That covers names of the standard library that this platform lacks.
- **Cost:** `fn` cannot import a module that it has written into such a folder on a disk that the caller does not share.
- **Test:** `tests/usercode/test_imports_and_files.py::test_a_module_that_only_the_nodes_copy_of_a_folder_has_is_not_imported`
