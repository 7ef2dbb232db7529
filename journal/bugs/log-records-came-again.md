# Log records came again after a node's absence

- **Found by:** an independent model tester.
- **How it showed:** When a node was back from a pause of 150 s, a finished call's records reached the handlers again: 60 lines for 40 items.
- **Cause:** A node repeats all output that is unconfirmed. The number of the last that had come was kept in its link, which is made anew after a long absence or a refused dial.
- **Fix:** The session keeps that number for each node.
- **Cost:** The caller keeps a number for each node that has ever printed.
- **Test:** `tests/report/test_output_is_queued.py::test_records_do_not_come_again_from_a_node_that_was_taken_for_gone`
