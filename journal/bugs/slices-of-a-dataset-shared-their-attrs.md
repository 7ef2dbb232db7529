# Slices of a Dataset shared their attrs

- **Found by:** an independent model tester (`slices_of_an_items_dataset_share_their_attrs`, `label_on_a_slice_of_a_dataset_is_refused`).
- **How it showed:** Two `isel` slices of an item's Dataset got one label: 320 for 176, with no error. A label on a slice of a captured or cached Dataset was refused as a write, since [an earlier fix](first-attribute-of-a-dataset-went-unseen.md).
- **Cause:** Reading a Dataset's empty `_cache` slot, as pickle does, calls `__getattr__`, which turns attrs of `None` into a dict. `isel` shares a dict, but not `None`.
- **Fix:** A Dataset's slots are read without `__getattr__`. For a checkpoint, `None` and an empty dict count as the same.
- **Cost:** None. A subclass of `Dataset` is still read as pickle reads it.
- **Test:** `tests/answers/test_libraries.py::test_slices_of_a_dataset_have_their_own_attrs`
