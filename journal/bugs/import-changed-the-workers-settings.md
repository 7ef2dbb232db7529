# An import in a worker moved its folder, and its settings held for the first call only

- **Found by:** an independent model tester, at b040fc4 (`late_import_leaves_the_shots_folder`, `late_import_overrides_a_setting`, `second_call_loses_an_imports_setting`).
- **How it showed:** Loading a pickle in mid-item put the caller's folder back, and `fn` overwrote the project's `result.txt`. A module that turns on 64 bits gave 28, then 24.
- **Cause:** After an import the job's folder and variables were applied, and not those of just before it. Other settings were not put back. Each job reset the settings and kept the module that had made them.
- **Fix:** If the caller has imported the module, settings, variables and signal handlers are put back as they were. If not, its changes stand, and the worker begins no other job's task: it says `Spent`, and its node replaces it.
- **Cost:** One more message between a worker and its node. A job whose own import changes a setting gets new workers in each call.
- **Test:** `tests/usercode/test_imports_and_files.py::test_an_import_in_mid_item_leaves_the_process_as_it_was`, `tests/usercode/test_imports_and_files.py::test_what_a_workers_own_import_sets_holds_for_each_job_that_imports_it`
- **Regression:** A model tester found that a module's variable was lost on a node if the caller's shell had the same value (`modules_variable_is_undone`). The worker now fetches the caller's value of each name that an import sets, in later jobs too. `TMPDIR` and `*_VISIBLE_DEVICES` stand, and end the worker with the job. A thread count is still undone, since it would give libraries that load later other bits in some workers. Test: `tests/usercode/test_imports_and_files.py::test_a_variable_that_a_module_sets_reaches_programs_though_the_callers_shell_had_it`, `tests/usercode/test_imports_and_files.py::test_a_modules_choice_of_devices_holds_for_its_jobs_and_no_other`
- **Regression:** A module's `SIGALRM` handler was removed, so `fn`'s alarm killed the worker (`modules_alarm_handler_is_removed`). Timers' handlers now stay, even if the caller has since installed another. Test: `tests/usercode/test_imports_and_files.py::test_a_modules_handler_of_alarms_works`
