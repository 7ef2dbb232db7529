# `hdf5plugin` was not imported for xarray's h5netcdf engine

- **Found by:** an independent model tester, at 972f3cc (`hdf5plugin_is_missing_under_xarray`). b040fc4 has it.
- **How it showed:** `OSError` when `fn` read a compressed variable.
- **Cause:** Only a job that named h5py got it.
- **Fix:** So does one that uses h5netcdf, or xarray once the caller has loaded h5netcdf.
- **Attempts that failed:** None.
- **Cost:** The nodes of such a job need `hdf5plugin` if the caller has imported it.
- **Test:** `tests/answers/test_state_of_libraries.py`, where h5netcdf and hdf5plugin are installed
