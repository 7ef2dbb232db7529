# Two guesses let a repeated set-up wipe items' output
- **Found by:** reading, and then confirmed by a script for each.
- **How it showed:** A worker replaced a lost one, and ran `setup` or a cached function again. Finished items' rows were gone, with no error.
- **Causes:** Any map in `/dev/shm` passed for a channel between processes. And after 16 calls that touched no file, only one call in 50 ms was followed.
- **Fix:** Only named libraries' files there are channels, for imports too. A call that is not followed is followed from the moment that Python opens a file to write, changes a folder, starts a program or uses SQLite. h5py, segyio and netCDF's updates count too.
- **Weighed and not built:** To follow every call would make a pure memo's fill over ten times slower. The kernel's dispatch of system calls by a byte in memory would see compiled code too, but its handler cannot run the Python that asks the caller.
- **Cost:** Each call of a function that makes temporary files or runs programs is now traced. A repeat that waits at a map of an unknown library's in `/dev/shm` for another process now waits for ever.
- **Open:** In such a call, compiled code's own opens, other threads' writes, and writes to a file or a map that is open already.
- **Tests:** `tests/usercode/test_set_ups_in_place.py::test_nor_those_in_shared_memory`, and `test_set_ups.py::test_a_call_after_many_that_touch_no_file_may_not_wipe_an_earlier_calls_rows`
