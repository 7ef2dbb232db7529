# A renamed file's dataset read the new file, and a fresh one was refused

- **Found by:** an independent model tester (`dataset_of_a_renamed_file_reads_the_new_one`, `fresh_dataset_is_taken_for_a_replaced_one`).
- **How it showed:** 0 for 64 with no error, and `NotSerializable` from a loop's second pass on.
- **Cause:** Which descriptor is a handle's was guessed from all of the process's. A renamed file's link is not "(deleted)", and only the latest handle was trusted, although an earlier one may have been opened again since.
- **Fix:** Each handle is asked for its descriptor. scipy and h5netcdf tell it. netCDF4 has no function for that, so `netcdf_handles` reads the library's structures through `/proc/self/mem`, and checks what it finds.
- **Attempts that failed:** None was built. `H5Fget_name` lists the open files, but does not say which is which handle's.
- **Cost:** Another engine, or a netCDF with other structures, still gets the guess.
- **Test:** `tests/usercode/test_handles.py::test_xarray_never_reads_the_file_that_replaced_its_own`
