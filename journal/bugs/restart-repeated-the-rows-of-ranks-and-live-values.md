# A restart repeated the rows of items with ranks or live values
- **Found by:** the project's own review of [restarts](../putting-files-back.md).
- **How it showed:** A table had 4 rows for 2. Such items could also skip an output of the killed attempt's.
- **Cause:** Nothing told the script's tracer of their files. A worker that tells of files ends once it has written one, which would have cost each call its live values or its group.
- **Fix:** Such calls get workers that tell of files and stay. No save is made of them, so a later call need not know what an earlier one used. A group's leader passes on every rank's notes.
- **What failed first:** Open MPI makes and removes a lock file beside each `MPI.File`. That counted as the removal of an older file, and stopped the restart. A file that rank 0 makes for rank 1 and then removes would have too. A task now says that it made such a file.
- **Also:** A rank lets its leader's descendants in under Yama, and no longer only its tracer, since MPI copies between ranks by the same right. No machine here has Yama, so that is untested.
- **Cost:** Those workers are traced, and each rank has a tracer. Not timed.
- **Tests:** `tests/ranks/test_restarts_with_ranks.py`, and `test_the_files_of_live_values_and_their_items_are_the_runs` in `tests/sharing/test_restarts.py`
