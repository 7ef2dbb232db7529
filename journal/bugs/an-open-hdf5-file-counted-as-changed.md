# An open HDF5 file counted as changed

Found by an independent model tester, at d15d7a2e.

Under `HDF5_USE_FILE_LOCKING=FALSE`, items that only read a `pandas.HDFStore` raised `ImpureFunction` whenever two had it open at once.

**Cause.** The digest left out the flags that say that a file is open, but not the checksum that a version 3 superblock has over them. Behind a user block it left out neither.

**Fix.** It leaves out the first 48 bytes of the superblock, wherever that lies. They hold no data. It costs nothing.

**Test.** `test_that_another_has_such_a_file_open_is_no_change`, in `tests/usercode/test_rival_writers.py`.
