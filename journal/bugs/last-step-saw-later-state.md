# A submitted job's last step ran on the caller's later state

- **Found by:** an independent model tester, at b040fc4 (`submit_last_step_sees_later_globals`, `submit_last_step_sees_later_settings`, `submit_resets_print_options`).
- **How it showed:** A sweep for the best 5, 3 and 1 gave one each, and a sum under 50 digits had 16. On numpy 1.26 the caller's print options were put back.
- **Cause:** `op(initial, root)` runs in the caller. Only a script's globals were frozen for it, and only numpy's and decimal's settings were applied, some of them to the whole process.
- **Fix:** `op` is frozen with the globals of the user's modules too, and the step gets the settings that are a thread's own. It is watched with a profile function, and raises `InputChanged` if code that ran could read something that has changed. Matching its attribute names against every module refused ordinary sweeps (`sweep_is_refused_for_a_fields_name`), so only the owners and fields that it can reach count.
- **Cost:** Unpickling a submitted job's result is slower if that runs much Python. A sweep whose classes read the swept global is refused.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_the_last_step_fails_only_if_what_it_reads_has_changed` and the tests beside it
- **Found later:** a global that the step itself filled on first use counted as changed. It is now compared only before that. Test: `test_the_last_step_may_fill_a_lazy_global`.
