# A live value was built again from a changed file under `/usr`
- **Found by:** the project's own reading, and then a run: 20 for 1.
- **Cause:** All of `/usr` and of Python's prefix passed for installed software. But many containers have their project in `/usr/src/app`, and `python -m venv .` makes a project its own prefix.
- **Fix:** Only the folders of software are passed over, by the list that restarts use.
- **Left:** `/etc`, which differs between sound machines and which the C library reads for any look-up of a name (`tests/known_bugs/operators/live_value_is_built_again_from_a_changed_system_file.py`).
- **Test:** `tests/answers/test_values_that_last.py`, `test_a_live_value_follows_a_projects_file_under_usr`
