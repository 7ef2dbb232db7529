# Idle workers kept the files and threads of an import

- **Found by:** an independent model tester, at b040fc4 (`idle_worker_locks_the_model_file`, `idle_workers_autosave_old_state`).
- **How it showed:** Saving the next model failed on HDF5's lock and left a file of 0 bytes. An autosave thread in each worker overwrote the caller's state with the import's.
- **Cause:** What an import opened or started lasted as long as the worker, and the guard ended with the import.
- **Fix:** A reader's lock is dropped as the import ends. Threads that the import started stay guarded. A worker whose imports have left a thread, a socket or an open file ends with its job. Logs and memory maps do not count.
- **Cost:** With such a module every call has new workers, which import again.
- **Test:** `tests/usercode/test_imports_and_files.py::test_the_caller_can_rewrite_a_modules_file_between_calls`, `tests/usercode/test_imports_and_files.py::test_a_thread_of_the_import_damages_nothing_and_ends_with_the_job`
- **Regression:** A model tester found that a tqdm bar at a module's top ended the workers after every call (`progress_bar_at_import_ends_every_worker`). tqdm's monitor and libraries' pools no longer count as the import's threads. Test: `tests/usercode/test_imports_and_files.py::test_a_progress_bar_of_the_import_does_not_end_the_worker`
