# An unwritable target was found only after the job

A known issue at 90993cce. It was so for PyTables, h5netcdf, and a Zarr store that forbids writes.

**Fix.** Each kind of dataset tells its mode. A Zarr store is tried out: in a folder by making one, and elsewhere by writing the array's metadata again as they are.

**Still open.** An unknown class tells only by an assignment, and the target must stay as it was until the result is whole. Even an empty assignment could make it store something.

**Test.** `test_any_librarys_dataset_that_was_opened_to_read_is_refused` and the next, in `tests/storage/test_lasting_results.py`.

**Cost.** Two requests for each call on a remote store.
