# Root used a key file that another account owned

- **Found by:** an independent model tester, at b040fc4 (`key_file_of_another_user`).
- **How it showed:** `treefold up` under `sudo -E` ran with a key that a user knew.
- **Cause:** only the mode was checked.
- **Fix:** the owner is checked too, on the opened file.
- **Cost:** root in a container with a user's mounted key file must set `$TREEFOLD_KEY`.
- **Test:** `tests/launch/test_key_file.py::test_another_users_key_file_is_refused`
