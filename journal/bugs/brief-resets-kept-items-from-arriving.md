# Brief resets of the caller's link kept items from ever arriving
- **Found by:** an independent model tester.
- **How it showed:** Five nodes, four items of 10 MB, and a 20 Mbit/s link that was reset for 0.3 s every 10 s. The job timed out after 150 s, having sent 350 MB. With no resets it takes 17 s.
- **Cause:** A refused dial looks like a node's end. Nodes went and came back a moment apart, so their items went to idle nodes, and stayed with whichever came back last. What had been fetched of them was wasted. Closer resets also set nodes aside as flapping.
- **Fix:** The items of a node that has gone while it awaited them stay with it for 1.5 s, as a silent node's do, and that loss does not set it aside. When all have gone, the first to return does not get everything. The job takes 27 s and sends 43 MB.
- **Attempts that failed:** Counting the 1.5 s from a node's last report hung four simulator seeds, since a node that takes no orders still reports.
- **Cost:** If such a node has really ended, or all have, their items begin elsewhere up to 1.5 s later. The fetch of an item that does move still runs to its end.
- **Test:** `tests/core/test_stories.py::test_resets_that_look_like_the_end_of_every_node_do_not_move_items_that_are_on_their_way`
