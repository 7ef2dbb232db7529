# A job ended with a silent node's value, and left that item's file cut short
- **Found by:** seed 200000132 of the simulator, once [gray nodes were given up sooner](two-waits-for-a-gray-node.md).
- **How it showed:** A node went silent in a round. Another began its items again and failed in mid-write. The link healed, and the old round ended before the node's next status came.
- **Cause:** Such a cut counted only once the silent node had returned, and only a status showed that.
- **Fix:** At the job's end it also counts if no node has reported the item as done since.
- **`imap`** had [the same fault](imap-yielded-a-value-beside-its-repeat.md).
- **Test:** `tests/core/test_cuts.py::test_a_cut_counts_if_the_round_ends_with_the_value_of_a_node_that_is_still_silent`
