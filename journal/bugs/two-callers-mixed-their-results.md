# Two callers mixed their results, and a torn target did not show it

Found by an independent model tester at 90993cce. The manual had admitted it. Two calls succeeded, and a map had 8,128 rows of one and 64 of the other. A killed caller left no mark in consolidated Zarr metadata.

**Cause.** Only Zarr folders had a lock, and only an array's own metadata a mark.

**Fix.** A file beside the target names the part that is being written, and is locked meanwhile. A lock on the target's own file would clash with the user's. A call that takes a mark over replaces it by a copy, which tells its owner even where locks do not reach. HDF5 datasets and consolidated metadata get the attribute.
In a folder that the user cannot write to, the mark is an extended attribute of the file, which fences but does not lock. A Zarr folder's lock moved into the call's own stage, since it had clashed with the user's `flock` on the array.

**Test.** `test_two_calls_do_not_mix_in_a_folder_that_they_cannot_write_to`, `test_the_users_own_lock_on_a_zarr_folder_is_no_rival`, `test_a_map_is_locked_and_marked_by_the_part`, `test_a_group_shows_the_mark_and_an_attribute_set_meanwhile_stays`, in `tests/storage/test_every_target.py`.

**Cost.** A small synced file and two listings of the folder for each target.
