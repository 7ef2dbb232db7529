# The trial of op left out later, large, unlike and reordered values
- **Found by:** an independent model tester, at b040fc4 (`k7_large_values_are_tried_only_at_the_start`, `cluster_passes_an_op_that_the_serial_call_refuses`, `proved_op_is_not_tried_on_other_keys`, `k7_op_wrong_only_in_order`).
- **How it showed:** a clipped sum of 8 KB images gave a mean of 333 for 79. One of 800 KB images was refused serially and not on a cluster. An `op` dropped keys, and a delay line put spikes in the wrong places.
- **Cause:** later trials took only values up to 4 KiB. Workers tried large values four at a time if the tasks fell so. A proof for two like values excused any. Arrays were sorted before they were compared.
- **Fix:** every run of tried items takes values up to 1 MiB, and a pair of larger ones. Its values travel to the merge that has all eight. A proved `op` is tried where unlike values meet among the tried items, or if `initial` is unlike them.
  Arrays of their operands' shape are compared in order, unless `op` is seen to ignore its operands' order, as a top-k does.
  An `op` that is wrong only on values that are never tried still passes. The only cure is to refuse every `op` that is not proved, and the result is the tree's value, as the contract says.
- **Cost:** log2(items) trials of larger values. For what a partial carries, see `trial-sent-five-partials.md`.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_op_whose_tree_is_not_its_loop_is_refused`
