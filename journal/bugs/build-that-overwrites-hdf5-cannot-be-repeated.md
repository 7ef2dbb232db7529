# A build that overwrites an HDF5 file cannot be repeated
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** `InputChanged` after a node's restart, for a file that `build` opens with `"w"` and an earlier run had left.
- **Cause:** By reading, only a path's first open counts, and HDF5 first opens an existing file without emptying it.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/live_build_that_overwrites_an_hdf5_file_cannot_be_rebuilt.py`, expected to fail.
