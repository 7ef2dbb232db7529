# A broken ssh login ended its node for good

- **Found by:** an independent model tester, at b040fc4 (`jump_host_loss_ends_the_job`).
- **How it showed:** `NoNodesLeft` after a jump host restarted, with every other machine up.
- **Cause:** a node stops when its input ends, and the launcher never started one again.
- **Fix:** a remote shell tells of the node's own end. If ssh ends without that word, the launcher starts the node again on the same port, with pauses of up to
  30 s, until it is back or the login is denied.
- **Cost:** the node's unsaved work is mapped again. While the old node still runs behind a dead connection it holds the port, and keeps serving callers.
- **Test:** `tests/launch/test_ssh.py::test_a_node_whose_login_breaks_is_started_again_at_its_address`
