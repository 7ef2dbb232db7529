# Sound nodes sat out for a minute after churn

- **Found by:** [the soak](../soak-that-sees-more.md#sound-nodes-sit-out-after-churn), with seed 8000001. An independent model tester found at 9f12bb3f that the penalty renewed itself (`node_that_sits_out_is_blamed_for_mapping_nothing`).
- **How it showed:** `no_hang` broke 3 times, while four sound nodes of five sat out. A node with lives of 35 s mapped 0, 0 and 0 items, against about 140 in each.
- **Cause:** A node at an address with two short lives in the last minute was set aside for a minute. A life with no items counted as short, and a node that sits out maps none.
- **Fix:** The penalty ends once the node has lived for ten seconds. With this and three other cures the soak still failed, by its repairs alone: 2 breaks in 499 calls, against 12 in 410, though under less load.
- **Cost:** A node that always dies after eleven seconds is given items again in each life.
- **Test:** `tests/core/test_churn.py::test_a_node_that_kept_restarting_is_used_again_once_it_lasts`
