# The trial refused a weighted mean, by merging a large value with itself

- **Found by:** the project's own review.
- **How it showed:** `NotAssociative` for a stack weighted by fold, in which each shot has no weight somewhere.
- **Cause:** Values over 1 MiB are tried as `a, b, b`. Two weights of 0 give a NaN, although they never meet in the job.
- **Fix:** A difference does not count if `op(b, b)` has more NaNs than `op(a, b)`. Of twenty sound cases on large values, only weighted means had been refused. Operands are swapped only to put zeros first, or for values of unlike parts.
- **Attempts that failed:** None.
- **Cost:** Two more merges before a refusal.
- **Test:** `tests/usercode/test_trial_of_op.py::test_a_large_value_need_not_be_able_to_meet_itself`
