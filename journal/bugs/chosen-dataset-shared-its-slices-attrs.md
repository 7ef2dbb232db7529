# Slices of a Dataset that op chose shared their attrs

- **Found by:** an independent model tester.
- **How it showed:** 5 for 1, with no error, from two `isel` slices of the result.
- **Cause:** `number_type` asked a Dataset for a `dtype`, which [turns attrs of `None` into a dict](slices-of-a-dataset-shared-their-attrs.md).
- **Fix:** A Dataset is not asked.
- **Cost:** None. A subclass is still changed: `datasets_subclass_shares_its_slices_attrs`.
- **Test:** `tests/answers/test_libraries.py::test_slices_of_a_dataset_have_their_own_attrs`, "chosen by op"
