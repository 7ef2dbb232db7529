# Two names for one machine started two nodes on it
- **Found by:** an independent model tester (`two_names_start_two_nodes`).
- **How it showed:** `localhost` and `127.0.0.1` gave two nodes, each with all of `--memory`.
- **Cause:** Hosts were merged by their text.
- **Fix:** They are merged by their address and ssh port, after ssh has resolved aliases. Names beyond a jump host cannot be resolved here, and stay apart.
- **Cost:** One look-up for each host.
- **Test:** `tests/launch/test_ssh.py::test_a_machine_with_several_names_gets_one_node`
