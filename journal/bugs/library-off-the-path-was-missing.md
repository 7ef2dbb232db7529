# A library was "missing" once its folder had left `sys.path`

- **Found by:** an independent model tester, at 50019b9 (`library_off_the_path_again_is_missing`).
- **How it showed:** After `sys.path.pop`, the job that had just run raised `EnvironmentMismatch`.
- **Cause:** The caller remembered the loaded build, and nodes looked only in the folders still on the path.
- **Fix:** The caller remembers the folder too, and it stays on a job's search path while the library is loaded.
- **Attempts that failed:** None.
- **Cost:** None. A folder that left the path before any call used the library is still unknown to workers.
- **Test:** `tests/usercode/test_upgrades.py::test_a_library_in_use_is_found_after_its_folder_has_left_the_path`
