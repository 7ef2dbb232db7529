# The trial by fours missed one op, and refused another
- **Found by:** an independent model tester (`op_is_not_tried_on_values_of_mixed_sizes`, `op_on_neighbouring_ranges_is_refused`).
- **How it showed:** 25,827,090 for 204 with values on both sides of 16 KiB, and `NotAssociative` for an `op` that joins neighbouring ranges.
- **Cause:** each value chose a run of four or of eight by its own size, so no run had four. A four was also tried with its halves swapped, which no job does.
- **Fix:** a four is tried alone only if all its values were kept and one is large. The rest wait for the eight. A second four is also tried as `op(a, tree(b, c, d))`, in its own order.
- **Attempts that failed:** none.
- **Cost:** one further grouping for a second four. The trial of a pair of over 1 MiB, of unlike values or of zeros still repeats an operand or puts the zeros first.
- **Test:** `tests/usercode/test_trial_of_op.py`: the rows "eight values", and `test_large_values_are_tried_only_in_their_order`
