# Submitted jobs corrupted netCDF files

Found by an independent model tester at 90993cce. Eight submitted jobs left up to 940,000 wrong cells in one file. A job whose file had been closed overwrote a variable in another.

**Cause.** Each job publishes in its own thread, and netCDF's C library is not safe in threads. It also gives a closed file's number to the next.

**Fix.** `submit` refuses a target that is not known to be safe in threads. A lock among jobs would not have covered the script's own reads. A dataset's file must still be open before publishing.

**Test.** `test_submit_refuses_what_is_not_safe_in_threads`, `test_a_file_that_was_closed_meanwhile_is_not_taken_for_the_next`, in `tests/storage/test_every_target.py`.

**Cost.** netCDF4, PyTables and unknown classes need a blocking call.
