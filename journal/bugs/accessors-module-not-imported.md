# A module that only registers something was not imported

- **Found by:** an independent model tester (`accessor_of_an_import_is_missing`).
- **How it showed:** `AttributeError` for `frame.geo` or `data.cf`, and `OSError` without `hdf5plugin`.
- **Cause:** Only modules that the code reaches by name were imported.
- **Fix:** `Library.extensions` gives the module of each pandas or xarray accessor that the code names, and `hdf5plugin` for a job that uses h5py.
- **Attempts that failed:** None.
- **Cost:** An accessor that the script itself defines, and other registries, still need `setup=`.
- **Test:** `tests/answers/test_state_of_libraries.py`
