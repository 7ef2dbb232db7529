# The user got a sick node's error, where the healthy nodes had lacked memory
- **Found by:** the simulator, in 9 of 100,200 seeds (K13). Its check had been loosened (K42).
- **How it showed:** `OSError` or `WorkerCrashed`, with no word of the nodes that had sat out.
- **Cause:** The verdict looked only at the nodes that were left.
- **Fix:** If `fn` had returned on a node that then lacked memory, and the blamed node keeps failing, the error is `OutOfMemory` and names both. Otherwise the item's error names the nodes that sat out. The simulator demands the first, and counts items that are mapped twice beside a node that is too small.
- **Cost:** None known.
- **Test:** `tests/core/test_verdicts.py::test_where_only_a_sick_node_has_the_memory_the_error_names_both_causes`
