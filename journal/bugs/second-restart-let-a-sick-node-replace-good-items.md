# After the sound node's second restart, a sick one got good items replaced
- **Found by:** an independent model tester (`second_restart_lets_a_sick_node_replace_good_items`).
- **How it showed:** 160 or 195 for 200.
- **Cause:** An item was reopened only once, even if its new node was lost before trying it. A node that was set aside for its restarts was never asked. And the minute ran from the item's last failure, which may be long before the end of the job.
- **Fix:** A reopening that was never tried does not count, up to four in all. A node that kept restarting is recalled for items on which no two sound nodes agree. A stand-in's minute begins when all else is mapped.
- **Cost:** Beside a node that keeps restarting, a bad item can wait up to five such minutes. Without `on_error` such a node was at first not asked. It now is, until four tries have been lost with their nodes.
- **Test:** `tests/core/test_stand_ins.py::test_a_second_restart_is_awaited_as_the_first_is`
