# `status` left nodes out

- **Found by:** an independent model tester, at b040fc4 (`status_omits_a_silent_node`, `same_private_address_status`).
- **How it showed:** a paused node was missing until its dial had failed, and three containers with one private address were one row.
- **Cause:** rows were keyed by the announced address, and made only for links and failed dials.
- **Fix:** every address that is being dialled has a row, and nodes that announce the same address go by the one that was dialled.
- **Cost:** an older test took any row with an error for a failed dial, and now waits for the dial's own error.
- **Test:** `tests/nodes/test_membership.py::test_status_lists_a_node_that_has_yet_to_answer`, `test_nodes_that_announce_one_address_have_a_row_each`
