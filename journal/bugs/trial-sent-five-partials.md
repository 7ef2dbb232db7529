# The trial of op made a node send five partials
- **Found by:** an independent model tester (`op_trial_sends_five_partials`). The fix in `trial-left-values-untried.md` caused it.
- **How it showed:** with 16 values of 1 MB on four nodes and `rebalance=False`, two nodes each sent five values' worth.
- **Cause:** values of up to 1 MiB travelled to the merge that had all eight of a trial.
- **Fix:** where a value is mapped, its size settles its run: eight items, or four if it has over 16 KiB. So the verdict still follows no layout. See `trial-by-fours-missed-and-refused.md` for what followed.
- **Attempts that failed:** fours in their own order alone missed a clipped sum that the eight had caught. Mapping the items again would run `fn` twice in a healthy job.
- **Cost:** twice the trials for such values. A node that maps fewer than four tried items still sends their values: a loop over four values needs the last two apart, beside the first two's sum.
  Two or three large values at the end of the items are tried only with an `initial`.
- **Test:** `tests/usercode/test_trial_of_op.py::test_the_trial_of_large_values_sends_no_further_partials`
