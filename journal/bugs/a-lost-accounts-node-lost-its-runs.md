# A killed or paused account's node held up runs and drains
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A run never went on after its account's node was killed, or if the homes were mounted late. A paused node kept the root node from ending.
- **Cause:** Such nodes were started only as the root node started, tickets that could not be read counted as none, and nothing noticed silence.
- **Fix:** The root node keeps a node for each account that has runs, and kills one that is silent for 45 s. A node reads its tickets again until that works.
- **Cost:** A report each second from each account's node.
- **Test:** `tests/sharing/test_accounts_rights.py::test_a_run_gets_a_new_node_and_is_found_once_its_home_is_back`, `test_a_paused_accounts_node_does_not_hold_up_the_root_nodes_end`
