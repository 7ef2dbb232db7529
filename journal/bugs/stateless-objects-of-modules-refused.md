# A module's subclass of `property` was refused, though it has no state

- **Found by:** an independent model tester, at 04adf29 (`module_class_with_a_lazy_property_fails`).
- **How it showed:** astropy's `lazyproperty` raised `NotSerializable` when it was read. So did a used `np.vectorize`, a weak reference, a ctypes callback, a context manager as a decorator, and a module's `.npz` or netCDF file.
- **Cause:** They cannot be pickled, and no longer come from the worker's import.
- **Fix:** Those with no state are made again. The files are opened again and checked, as HDF5's are, also in a script.
- **Cost:** None known.
- **Test:** `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_and_has_no_state_is_made_again`, `tests/usercode/test_handles.py::test_a_read_only_file_and_its_parts`
