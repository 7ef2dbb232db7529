# A dropped login was not tried again if ssh was quiet

- **Found by:** an independent model tester, at b040fc4 (`quiet_ssh_is_not_retried`).
- **How it showed:** with `LogLevel QUIET` the node did not start, and had no last words.
- **Cause:** a retry needed certain words from ssh.
- **Fix:** status 255 is retried unless ssh names a lasting cause, and the log level is set to the default.
  The first version also retried a host that had used its 10 s, and so held up the start.
- **Cost:** under `ssh -q` a hopeless login takes its six retries.
- **Test:** `tests/launch/test_ssh.py::test_a_dropped_login_is_tried_again_whatever_ssh_says`
