# An item ran on a leaving node and on one that was back from a pause
- **Found by:** an independent model tester (`back_from_pause_overlaps_leaving_node`).
- **How it showed:** Both nodes answered, and both ran the item to its end.
- **Cause:** A node that came back was compared only with the live nodes. A leaving one is not live, but finishes what it has begun.
- **Fix:** It is compared with all whose work counts.
- **Cost:** None known.
- **Test:** `tests/core/test_handover.py::test_a_node_that_is_back_gives_up_the_items_that_a_leaving_one_has_begun`
