# A staged HDF5 input was refused

Found by an independent model tester, at 0eac852a. 90993cce ran it.

Under `HDF5_USE_FILE_LOCKING=FALSE`, items copied an input, renamed the copy into place and only read it. The job was refused for updating it in two workers.

**Cause.** The target of a rename was noted like a file that had been opened for writing.

**Fix.** A file that has only been replaced is no update: HDF5's locks would not have mattered to it. It costs nothing.

**Test.** `test_items_may_stage_an_hdf5_input_where_locks_are_off`.
