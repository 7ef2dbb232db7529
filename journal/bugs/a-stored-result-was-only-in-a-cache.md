# A stored result was only in a cache

Found by an independent model tester at 90993cce. A caller that was ended after the call had returned left an unreadable h5py dataset, or a netCDF variable with the old image. A full disk went unnoticed under PyTables and netCDF-4.

**Cause.** The target's own `flush` was taken for enough. h5py's leaves out the superblock, netCDF has none, and PyTables' drops HDF5's answer.

**Fix.** `_libraries/datasets.py` flushes each library's *file*, which is then synced through the library's descriptor. For PyTables it asks `H5Fflush` itself.

**Test.** `test_stored_values_never_depend_on_the_layout`, in `tests/storage/test_every_target.py`. It reads a copy of the file while that is still open.

**Cost.** A flush and a sync for the data, and one for each change of the mark.
