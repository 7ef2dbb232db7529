# Workers read the file that had replaced xarray's

- **Found by:** an independent model tester (`xarray_dataset_reads_the_file_that_replaced_it`).
- **How it showed:** 46 for 6, with no error.
- **Cause:** xarray pickles an open file as its path.
- **Fix:** If the caller's descriptors show that the open file is no longer at that path, a worker that reads it raises `NotSerializable`. Loaded values still travel.
- **Attempts that failed:** None.
- **Cost:** A listing of the descriptors for each open file. It [mistook some handles](xarray-handles-were-told-apart-by-guess.md).
- **Test:** `tests/usercode/test_handles.py::test_xarray_never_reads_the_file_that_replaced_its_own`
