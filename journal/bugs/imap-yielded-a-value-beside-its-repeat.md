# `imap` yielded a value while another node was rewriting its file
- **Found by:** reading, and then confirmed in the simulator, which had not looked at an `imap`'s files.
- **How it showed:** A node's value was on its way when the node fell silent. Another node began that item again, and the value arrived and was yielded. The second attempt then failed, or lost its lease, in mid-file.
- **Cause:** Files were judged before a value was fetched, and not as it arrived.
- **Fix:** If its items write, a value counts only if nodes that answer still hold it, and none of its items is cut or under way. Otherwise it is dropped, and fetched again later.
- **Measured:** None of 383 ordinary seeds showed it. Of 3,139 small jobs with faults aimed at the delivery, 49 did, some with one gray link and no other fault. Now none of 3,405 does. Eleven of those stop at the simulator's check for idle jobs, as ten did before: it does not know the second's pause after a failed repeat. The eight that were replayed without it finished.
- **Not run:** On real processes, where the window is a few milliseconds.
- **Cost:** Such a value crosses the network twice. Pure items pay nothing.
- **Test:** `tests/core/test_cuts.py::test_imap_yields_no_value_that_arrives_after_another_node_has_begun_its_item`
