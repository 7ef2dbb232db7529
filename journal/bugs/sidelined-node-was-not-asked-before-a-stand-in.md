# A node that an earlier stage had set aside was not asked before a stand-in
- **Found by:** an independent model tester, at b45de9a, which had caused it (`sidelined_node_is_not_asked_before_a_stand_in`).
- **How it showed:** 252 for 256 with `checkpoint=`. The node had recovered, and alone had the four files.
- **Cause:** only live nodes were tried before a verdict, and later stages begin without a node that was found sick.
- **Fix:** before a verdict, such a node is recalled once, if it has not failed in this stage.
- **Cost:** a stage with a bad item tries a sick node again.
- **Test:** `tests/core/test_stand_ins.py::test_a_node_that_an_earlier_section_set_aside_is_asked_before_a_stand_in`
