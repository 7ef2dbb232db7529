# An item was charged for the arrays that it had freed
- **Found by:** an independent model tester (`freed_arrays_count_against_an_item`).
- **How it showed:** An item that needs 579 MB in a loop ended its job with `OutOfMemory` on a node of 1 GB.
- **Cause:** Workers have malloc keep freed memory. `np.zeros`, a program or a larger array takes new pages beside it, and the sum gave the verdict.
- **Fix:** Once a task has not fitted, its call's workers on that node run with malloc's defaults. Only such a worker gives a verdict.
- **Cost:** An item that fits nowhere is tried once more. The rest of that call is slower if it makes many large arrays. Items that fit are still charged for what is kept, so fewer may run at once.
- **Test:** `tests/memory/test_node_memory.py::test_an_item_is_not_charged_for_the_arrays_that_it_has_freed`
