# A checkpointed call's report merged a restarted node with its earlier life
- **Found by:** the soak, whose check was then loosened (K32).
- **How it showed:** The node seemed to receive the model twice, and its loss was not listed.
- **Cause:** Stages' reports were joined by address.
- **Fix:** They are joined by the node's `id`, so the rows are those of a call without a checkpoint.
- **Cost:** One more field in a node's report.
- **Test:** `tests/faults/test_repairs.py::test_a_checkpointed_calls_report_tells_the_lives_of_a_restarted_node_apart`
