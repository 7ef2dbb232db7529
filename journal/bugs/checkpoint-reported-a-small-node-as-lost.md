# With a checkpoint, a node that sat out was reported as lost
- **Found by:** an independent model tester.
- **How it showed:** A live node that was too small for an item had the outcome `"lost"`, and `"sat out"` without `checkpoint=`.
- **Cause:** The stages' reports were joined by a rule that took any node that sat out after mapping an item for a lost one.
- **Fix:** The rule is gone, and the last stage's outcome stands.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_calls.py::test_a_node_that_sits_out_a_later_stage_is_not_reported_as_lost`
- **Later:** stages are [gone](../sections.md), and so are the tests of their insides. `tests/core/test_saves.py` has those of sections.
