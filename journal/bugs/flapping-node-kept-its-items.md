# A node whose link kept being reset held on to its items
- **Found by:** an independent model tester.
- **How it showed:** One node's 20 Mbit/s link was reset for 0.3 s in every 0.6 s, while two healthy nodes idled. A job of 1 to 2 s took 13 to 28 s, or timed out at 45 s.
- **Cause:** The fix in [brief-resets-kept-items-from-arriving.md](brief-resets-kept-items-from-arriving.md) left awaited items with any node that had just gone, and never set it aside, even if the others had never left.
- **Fix:** That rule holds only while no trusted live node has had at least two lapses fewer. A lead of one says nothing, since nodes that are cut off together go a moment apart.
- **Cost:** What such a node has fetched of its items is wasted, as it was before that fix. Lapses count over the whole job, so a node that flaps after the others have had many lapses keeps its items until it has had two more than one of them.
- **Test:** `tests/core/test_stories.py::test_a_node_whose_link_alone_keeps_being_reset_loses_the_items_that_it_awaits`
