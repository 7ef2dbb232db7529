# A `chmod` of a mapped model stopped all repairs

**Found by** an independent model tester, at 90993cce.

**How it showed.** After a `chmod` or a backup's hard link, and a node's loss, calls failed with "model.npy has changed". So they did for an open HDF5 file.

**Cause.** Workers demanded the first call's stamp, with its ctime.

**Fix.** A repair whose values are compared with the first takes whatever file is at the path. The digests show whether what it read is the same.

**Not taken.** Keeping the file's digest: a large file may not have been read through, and a restored backup has another inode.

**Cost.** None.

**Test.** `tests/faults/test_persisted_values.py`.
