# A library's wrapper hid the writes of `op`

- **Found by:** an independent model tester, at cf5f4c4. It was right at b040fc4.
- **How it showed:** An `op` that joins HDF5 files gave 72 rows for 16, under `@np.errstate`, `pydantic.validate_call` or `toolz.curry`, or through astropy's `write_table_hdf5`.
- **Cause:** The trial of `op` ran on the real files. The search for compiled writes stopped at a library's wrapper, and the last three libraries [had just been listed as harmless](value-that-names-a-file-was-refused.md).
- **Fix:** The search follows a function's `__wrapped__`. A second tester then reached the writer through `singledispatch`, a dict, a default and a partial's argument, so it follows those too. That change at first dropped wrapped methods and partials, which a third tester found. An object's field [is still missed](../open-bugs.md). toolz is off the list, and astropy counts if any name has `write` in it.
- **Cost:** A curried `op` beside a file's name needs `check_op=False` again, and so does one whose decorated helper uses an unlisted library, or that reads a dict which also holds a writer. A wrapped object whose constructor opens a file with h5py is now refused, as a bare one was.
- **Test:** `tests/usercode/test_write_guard.py`, `::test_an_op_that_writes_files_is_refused_and_not_run_on_trial`, `::test_a_quantity_beside_a_files_name_is_no_write`
