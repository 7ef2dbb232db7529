# A script's own S3 key locked it out of its run's store
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Each attempt ended with a 403 at its first call.
- **Cause:** The call's folder was opened again from its URL, with the variables of that moment.
- **Fix:** All URLs in the run's folder use the client that the attempt began with.
- **Cost:** None.
- **Test:** `tests/sharing/test_ends_of_runs.py::test_a_script_may_set_other_credentials_and_fork`
