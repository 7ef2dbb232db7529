# A `functools` cache travelled empty, and without its attributes

- **Found by:** an independent model tester, at b040fc4 (`cached_model_updated_by_caller`, `cached_function_loses_its_attributes`).
- **How it showed:** An inversion whose model came from a cached loader computed every iteration with the starting model.
- **Cause:** A worker built the cache from its function alone.
- **Fix:** The caller's entries and attributes travel, and a checkpoint depends on them. An entry that is None, holds an address or a descriptor, or cannot be pickled is computed again.
- **Cost:** All of a cache's entries are sent, also those that the job does not use.
- **Test:** `tests/usercode/test_caches.py::test_the_callers_entries_travel` and the tests after it
- **Found later:** after a trial shot in the caller, no worker ran a cached set-up that returned a module or True, and all shared a cached `mkdtemp` (`cached_loader_is_not_run_in_workers`, `cached_work_folder_is_shared_by_all_workers`). Workers now compute again a module, a constant that follows a call made for its effect, a path of a function that makes temporary files, text with the process id, and, of a function that reaches the user's compiled module, any entry that is immutable or follows such a call. The caller's changes to those entries do not travel. Tests: `test_a_cached_set_up_that_returns_a_sign_runs_in_workers` and the two after it.
- **Found after that:** workers still shared a cached path made with `uuid4`, `token_hex`, `mktemp` or `current_process().pid`, and one deep in a temporary folder. They now compute those again, as at b040fc4, so such a folder is no longer one for a whole run's outputs. A random name that is plain text, with no folder and no file yet, still travels: nothing tells it from a run's id. Tests: `test_each_process_has_its_own_cached_work_folder`, `test_a_cached_unique_name_that_is_no_path_travels`.
