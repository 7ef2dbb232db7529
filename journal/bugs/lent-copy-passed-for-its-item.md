# An `op` that added into an item was refused for a key that there was not
- **Found by:** an independent model tester.
- **How it showed:** With `operator.iadd` on eight or more items that hold only numbers, the job raised `ImpureFunction`: "used it as a key".
- **Cause:** The sum was a copy of the first item, and had itself been lent to a later merge. It travelled as a loan, so the next merge took it for the item, and then found that the item's value for the trial differed.
- **Fix:** A copy travels as a copy, also while it is lent.
- **Cost:** None.
- **Test:** `tests/answers/test_identity.py::test_op_may_add_into_an_item_that_fn_returns`
