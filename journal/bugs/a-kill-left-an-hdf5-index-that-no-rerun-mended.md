# A kill left an HDF5 index that no rerun mended
- **Found by:** an independent model tester, at 9f12bb3f (`k6_kill_while_publishing_leaves_a_dataset_that_no_rerun_mends`).
- **How it showed:** After a kill while `out=` published, the dataset raised "wrong B-tree signature", and so did the rerun.
- **Cause:** HDF5 flushes by address, so a header or a root reaches the disk before the new leaves that it points to. The mark's attribute had the same fault.
- **Fix:** Before each flush, the metadata cache is shrunk for a moment. It then writes its least recently used entries first, which are the leaves, and the headers last. The mark's flush now also records the file's end first.
- **Weighed, and not built:** A copy that is renamed into place would leave the user's open file on the old inode. A flush into a shadow file, to learn its writes, needs a fork of the caller.
- **Measured:** A kill before each write of metadata in turn, for three libraries, three states of the index, and with and without compression. Of 183 kills, 57 left a dataset that no rerun mended, and now 12 of 181 do.
- **Left:** Those 12 were all netCDF's. See [its mark](a-kill-in-the-marks-attribute-spoiled-a-dataset.md).
- **Cost:** One more `fsync` for each flush, and the file's cache of metadata is read again.
- **Test:** `tests/storage/test_blocks_and_chunks.py::test_a_rerun_mends_a_dataset_after_a_kill_at_any_write`
