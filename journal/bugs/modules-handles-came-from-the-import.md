# What a module held and could not pickle was silently the worker's import's

- **Found by:** an independent model tester, at b040fc4 (`module_output_file_loses_writes`, `callers_log_overwrites_workers_lines`, `module_solver_keeps_first_factors`, `module_network_loses_its_training`, `module_vector_function_is_the_imports`, `module_handle_stays_on_the_old_file`, `lazy_handle_opens_the_default_file`, `module_library_was_rebuilt`, `module_file_position_is_unchecked`, `k8_setting_inside_a_modules_library`).
- **How it showed:** Every iteration of an inversion used the starting model's factors. Writes to a module's open file were lost, and reads came from another file than the caller's.
- **Cause:** A worker took its import's object if the type, file name and some scalars matched. That shows nothing of an opaque object's state.
- **Fix:** The fallback is gone. A module's HDF5 and SEG-Y files and C libraries are opened again and checked, as a script's are. What has no state, such as a lock or a log that is open for appending, is made again. Anything else raises `NotSerializable` when it is used.
- **Cost:** Programs that read through a module's plain file, database connection or factors are refused, even where those were as the import left them. They make it in a `functools.cache` function instead.
- **Test:** `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_never_comes_from_the_workers_import`, `tests/usercode/test_imports_and_files.py::test_a_modules_open_file_gets_every_line_or_is_refused`
