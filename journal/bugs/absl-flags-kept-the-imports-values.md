# absl's flags kept the values of a worker's import
- **Found by:** an independent model tester.
- **How it showed:** A module's flag that the caller changed after the import had its old value in `fn`, with no error.
- **Cause:** The flags live in the library, and were not in the table of settings.
- **Fix:** Their values travel as a setting.
- **Cost:** A flag that holds another kind of object, that the script defines, or whose module a worker imports only in mid-item, does not get the caller's value.
- **Test:** `tests/answers/test_state_of_libraries.py`
