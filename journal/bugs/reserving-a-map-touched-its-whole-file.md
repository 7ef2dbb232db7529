# Reserving a map touched its whole file

Found by an independent model tester at 90993cce. `out=volume[k]` dropped the caller's `lockf`, took the room of the whole sparse file, and on ramfs zeroed bytes of another call's slice. A plain view of a map got no reservation, and died of SIGBUS on a full disk.

**Cause.** For the class `np.memmap` alone, the file was opened, given to `posix_fallocate` whole, and closed. glibc emulates that call by writing.

**Fix.** The memory under an array says whether it has a file. Only its own pages are reserved, by `fallocate` on a descriptor that is open already, or else by `MADV_POPULATE_WRITE`.

**Test.** `test_a_slice_of_a_map_touches_neither_the_rest_nor_the_callers_lock`, in `tests/storage/test_every_target.py`.

**Cost.** Reading `/proc/self/maps`.
