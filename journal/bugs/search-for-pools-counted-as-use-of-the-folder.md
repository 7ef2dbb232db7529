# The search for thread pools counted as a use of the folder

- **Found by:** an independent model tester (`first_submit_from_another_folder_is_refused`). b040fc4 does not have it.
- **How it showed:** `InputChanged` for `os.chdir` after the first `submit` with `initial`, though `op` used no file.
- **Cause:** The last step counted every `open`, also that of `/proc/self/maps` by which treefold finds the pools to limit.
- **Fix:** That search is left out.
- **Cost:** None.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_the_last_step_needs_the_folder_only_for_its_own_files`
