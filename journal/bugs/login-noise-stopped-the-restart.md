# A login script's words stopped a node's restart

- **Found by:** an independent model tester, at 0753a09 (`login_noise_stops_the_restart`).
- **How it showed:** A node whose login broke was never started again, and nothing said so.
- **Cause:** "Permission denied" anywhere in the output ended the restarts, also from a login that had worked, or from a host whose home folders came late.
- **Fix:** The output of a login that worked does not count. Only eight denials in a row end the tries, and the user is told.
- **Cost:** A host that denies logins for good gets eight, over one to three minutes.
- **Test:** `tests/launch/test_ssh.py::test_only_lasting_denials_end_the_restarts_of_a_node`
