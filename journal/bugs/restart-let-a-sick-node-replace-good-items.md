# While the sound node restarted, one that had lost a mount got good items replaced
- **Found by:** an independent model tester (`restart_lets_a_sick_node_replace_good_items`).
- **How it showed:** 190 for 200, with ten sound shots in `bad_items`. Without `on_error` the job ended with that node's `FileNotFoundError`.
- **Cause:** A verdict waited only for a silent node. One that had gone or left counted as one that would never try the item.
- **Fix:** The call's `History` notes when the node at each address went, also just before the call. While one that has not tried the item may be restarting, its stand-in waits until all else is mapped, and a newcomer gets it. If no two nodes with a clean record agree on the item, the verdict also waits for that node, at most a minute from the last try.
- **Cost:** If only one node is left, an `OSError` or a crash that comes within a minute of another's loss or drain is reported, or replaced, up to a minute later.
- **Test:** `tests/core/test_stand_ins.py::test_a_verdict_waits_for_a_node_that_has_just_gone_silent_or_restarts`, and the next one for the bound
