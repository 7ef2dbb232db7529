# A kill while the mark's attribute was written spoiled a dataset
- **Found by:** the project's own test of a kill at each write.
- **How it showed:** After the kill netCDF could not open the file, so no rerun mended it.
- **Causes:** netCDF adds an attribute within its own flush, and writes the header before the block that it points to. And with more than 8 attributes HDF5 keeps them in an index, which it changes in several writes. The second was new, and holds for h5py's newer format too.
- **Fix:** HDF5 adds the attribute first, in a safe order, and netCDF then overwrites it in place. A dataset that has 8 attributes gets none, and has only the mark beside its file.
- **Measured:** A kill before each write, in files that netCDF had made. With 0, 2 or 5 visible attributes, 2 of 12 kills spoiled the file, and now none of 14. With 7 or 12, 5 of 17 did, and now none of 8.
- **What failed:** The first step alone made the second case worse: 8 of 20.
- **Still open:** If h5py has made the file, netCDF's first flush adds its dimensions, and 2 of 11 kills spoil it. That write is netCDF's own, and only its private functions could order it. [Script](../../tests/known_bugs/storage/kill_in_netcdfs_first_flush_spoils_h5pys_file.py).
- **Test:** `tests/storage/test_blocks_and_chunks.py::test_a_rerun_mends_a_dataset_after_a_kill_at_any_write`
