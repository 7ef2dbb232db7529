# Booleans and narrow integers were added to each other in a sum that a loop does in a wide type
- **Found by:** independent model testers, at b040fc4 (`k7_numpy_booleans_mixed_with_numbers`, `narrow_integers_overflow_after_a_wide_value`).
- **How it showed:** 10 for 999, and 23392 for 220000, when the first item's value was a plain zero.
- **Cause:** only whole boolean arrays were checked where they met a number.
- **Fix:** every merge of a known sum checks the leaves that meet, scalars and those in containers too (`_ops/mixed_types.py`). Small values beside a flat partial's arrays, which the caller merges, were left out at first, and gave 1 for 32. Merges that nodes have left undone now get the same check (`_ops/joins.py`).
- **Cost:** such a sum is refused even if it would not have overflowed. The error says to pass a wide `initial`.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_op_whose_tree_is_not_its_loop_is_refused`
