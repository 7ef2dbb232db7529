# A submitted job fetched globals and variables as they were later

- **Found by:** an independent model tester, at b040fc4 (`submit_sweep_gets_the_last_settings`, `submit_sees_later_variable`, `late_global_loses_thread_state`).
- **How it showed:** A sweep gave 56, 84, 84 for 28, 56, 84. A late `ContextVar` had its default.
- **Cause:** Only modules that looked like being searched were copied at `submit`, and one fetch thawed all of a module. Later pickles were made in another thread, from the live environment.
- **Fix:** The small globals that any of the user's functions name are copied, and all class attributes. Copying every global took 100 ms a job with 170 modules, and ran the pickling hooks of objects that no job uses. Each is thawed alone and checked again after pickling. Other threads work inside the call's `Moment`, and ask a waiting caller for its `threading.local`s.
  Every job that held a method then seemed to unpickle objects, since our own pickles name cloudpickle, and so copied all modules' globals: 135 ms a `submit` with the whole
  test suite loaded. `test_waiting_jobs_fail_with_the_first_when_no_node_is_left` showed it.
- **Cost:** `submit` takes longer in proportion to the mutable globals of the user's loaded modules. A large global that no code names is refused under `submit` in every module.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_a_sweep_gives_each_job_its_own_late_globals`, `test_a_submitted_job_sees_no_later_variable`, `test_a_late_global_has_the_calling_threads_value`
- **Found later:** a library's callable object, such as `np.poly1d`, and a function's attributes were not copied (`submit_sees_a_later_callable`). They now count as data, so a large one that no code names is refused. An object from a shelf was refused its globals (`submit_refuses_a_shelved_objects_global`), so the libraries that a job uses now also tell that it may load objects. Tests: `test_a_late_global_that_can_be_called_is_as_at_submit`, `test_an_object_from_a_shelf_reads_its_globals_as_at_submit`.
