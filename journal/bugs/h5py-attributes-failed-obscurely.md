# A captured `file.attrs` failed obscurely

- **Found by:** an independent model tester (`h5py_attrs_fail_obscurely`).
- **How it showed:** A `TypeError` about `__cinit__`.
- **Cause:** h5py's identifiers can be pickled, and not loaded.
- **Fix:** Attributes are opened again as their file is. Whatever else holds an identifier raises `NotSerializable`.
- **Attempts that failed:** None.
- **Cost:** None.
- **Test:** `tests/usercode/test_handles.py::test_a_read_only_file_and_its_parts`, `::test_a_part_of_an_hdf5_file_that_cannot_be_opened_again`
