# A module's subclass of `property` was refused, though it has no state

- **Found by:** an independent model tester, at 04adf29 (`module_class_with_a_lazy_property_fails`).
- **How it showed:** astropy's `lazyproperty` raised `NotSerializable` when it was read. So did a used `np.vectorize`, a weak reference, a ctypes callback, a context manager as a decorator, and a module's `.npz` or netCDF file.
- **Cause:** They cannot be pickled, and no longer come from the worker's import.
- **Fix:** Those with no state are made again. The files are opened again and checked, as HDF5's are, also in a script.
- **Cost:** None known.
- **Test:** `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_and_has_no_state_is_made_again`, `tests/usercode/test_handles.py::test_a_read_only_file_and_its_parts`
- **Regression:** A model tester found that a `multiprocessing.Lock` was made again as a thread's, and so kept no forks apart (`modules_process_lock_guards_nothing`). It is now made as its own kind. Test: `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_and_has_no_state_is_made_again`
- **Regression:** JSON and msgspec decoders, JAX devices and cffi libraries were refused (`stateless_constants_are_refused`). The first three are made again, and a cffi library is opened again and checked, as ctypes' is. A hash object and an open FITS file have state, and are still refused. Test: `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_and_has_no_state_is_made_again`
- **Regression:** An event's wait with a timeout was refused (`timed_wait_on_an_event_is_refused`), as was a `csv.writer` of a log, and a log lost its `newline`. They now work. A queue is still refused, since a thread of the caller's may serve it. Test: `tests/answers/test_users_modules.py::test_what_cannot_be_pickled_and_has_no_state_is_made_again`, `tests/usercode/test_imports_and_files.py::test_a_modules_log_keeps_its_dialect_and_its_ends_of_lines`
- **Regression:** A netCDF file that was open twice was refused, as HDF5 shares one descriptor (`netcdf_file_that_is_open_twice_is_refused`). It now works if no other HDF5 file is open. With another, nothing shows which of them a handle reads. Test: `tests/usercode/test_handles.py::test_a_netcdf_file_that_is_open_twice`
