# An HDF5 file that a build overwrote passed for its input
- **Found by:** a model tester, on the changes since 9f12bb3f.
- **How it showed:** A live value's `build` wrote `table.h5` with `"w"` over an earlier run's. After its node's loss the call raised `InputChanged`.
- **Cause:** HDF5 opens the old file once before it empties it, and netCDF reads its first 8 bytes. The first open of a path decided what it was.
- **Fix:** An HDF5 file is an output if its thread empties it next, has mapped no file in between, and by the kernel's count has read no more than the signature. One that was really read stays an input.
- **Cost:** The tracer reads that count at a build's first open of each file.
- **Test:** `tests/faults/test_rewritten_files.py::test_an_older_hdf5_file_that_a_build_overwrites_is_an_input_only_if_it_is_read`
