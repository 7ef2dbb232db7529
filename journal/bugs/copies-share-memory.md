# A copy of a value shared memory with it

- **Found by:** an independent model tester, at b040fc4 (`trial_of_op_adds_items_again`, `refilled_buffer_in_polars_is_not_copied`).
- **How it showed:** The trial of `op` added items again (135 for 20), and polars frames held a later item's numbers.
- **Cause:** `copy.deepcopy` trusts `__deepcopy__`, which shares pandas's cells and polars's buffers.
- **Fix:** `_values/copying` takes an object apart as sending it does, and falls back on `__deepcopy__` only for what cannot be sent, and for tensors.
- **Cost:** Copying a small frame is slower.
- **Test:** `tests/answers/test_forms.py::test_a_copy_shares_no_memory`
