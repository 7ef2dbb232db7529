# PyTables without locks lost tables

Found by an independent model tester, at 90993cce.

Under `HDF5_USE_FILE_LOCKING=FALSE`, each shot called `DataFrame.to_hdf` on one file. The job succeeded, and the file had 4 of 8 shots.

**Cause.** Only h5py told of the files that it opened for updating.

**Fix.** Where that variable is off, the tracer notes every file that the worker or its programs open for writing. One with HDF5's signature is held to the rule that h5py's were.
The hook for h5py stays, since it also sees `locking=False` and a file system without locks. For other libraries those two still go unseen.

**Cost.** Under that variable every call that names a file stops for the tracer, as it does under a checkpoint. Not measured again.

**Test.** `test_any_librarys_hdf5_file_is_refused_where_locks_are_off`.
