# One mistyped host name ended the whole run

- **Found by:** an independent model tester, at b040fc4 (`one_bad_host_stops_all`).
- **How it showed:** `cn7..lab` gave an idna error that named nothing.
- **Cause:** looking up a route caught only `OSError`, and a failing `ssh -G` was not caught at all.
- **Fix:** both leave it to that host's login to fail.
- **Cost:** none known.
- **Test:** `tests/launch/test_ssh.py::test_a_host_whose_name_cannot_be_looked_up_costs_only_itself`
