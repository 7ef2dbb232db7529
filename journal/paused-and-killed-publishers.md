# A caller that is paused or killed while it publishes to `out=`

Four known faults of `out=` lost data, and four smaller ones lay beside them. Tests are in `tests/storage`.

| Id | Fault | Outcome | Test |
|---|---|---|---|
| O1 | A kill in HDF5's flush left an index that pointed past the file's recorded end. The next dataset was put there, and the rerun wrote over it. | Mended, for h5py, netCDF4 and PyTables | `test_after_a_kill_in_hdf5s_flush_the_rerun_spares_a_later_dataset` |
| O2 | On S3, a paused caller overwrote its successor's result | Mended but for unchanged chunks (below). Without conditional writes, the takeover is refused. | `test_object_stores.py` |
| O3 | In a netCDF-3 file whose folder gave no lock, a paused caller wrote old blocks over another's variable | Refused before the job | `test_a_netcdf3_file_that_can_get_no_lock_is_refused` |
| O4 | A file that is held in memory lacked the result when the call returned | Refused before the job | `test_an_hdf5_file_in_memory_is_refused_unless_a_flush_writes_it`, `test_a_new_netcdf3_file_that_is_written_only_as_it_closes_is_refused` |
| | obstore's errors got no retry, and its 403 for a group failed the call | Mended: they become `OSError`s where they enter | `test_each_request_fails_in_turn_and_is_repeated`, `test_a_group_that_is_not_the_users_is_left_alone` |
| | obstore's folder got no sync or lock after an error of `isdir`, or after `chdir` if its prefix was relative | Mended | `test_obstores_folder_*` |
| | `timeout=` did not end the wait for a turn at a netCDF-3 file | Mended: the turn is taken before anything is marked | `test_timeout_ends_the_wait_for_a_netcdf3_file_and_leaves_no_mark` |

## O1: three ways to record the end first

A flush writes the index, then truncates the file, and last writes the superblock, which has the end.

| Option | Result |
|---|---|
| `H5Fincrement_filesize` before each later call | It passed the fault's script. But it served only h5py, and only if the next writer was treefold. A user's own `file["later"] = ...` still went into the tail. |
| Reserve room with a nameless dataset, flush, free it and write into that room | **Worse.** The last flush shortens the file before it lowers the recorded end. A kill between the two left a file that no library would open ("truncated file: eof = 325429, stored_eof = 2490115"). |
| Write the new end into the superblock ourselves, before the flush | Chosen. HDF5 has no call for it, and the field's place is in the format's specification. |

`H5Dget_storage_size` first gives the cached chunks their places. One more byte at the end keeps the flush from shortening the file, which would repeat the second option's fault.
A superblock is written only if its present checksum can be reproduced, and only if the file has grown. Without this step the test fails for all three libraries.
The byte was a wrong guess for files with `fs_strategy="page"`, whose end must stay at a page's: they are filled up to that instead.
The cost is the spare room, which is lost: after 20 calls that rewrote 16 kB with other compressed sizes, a file had 126 kB for 99. One with no chunks had one byte more.
A second reader compared the write with HDF5's own encoder, and ran 33 forms of file: superblocks 0 to 3, user blocks made with the file or put before it, trailing bytes, pages, and addresses of 4 and 8 bytes. None was damaged.
Files with narrow addresses had been left out, and are now covered. Two guesses were wrong: a block that is put before a file leaves no stale base address, since HDF5 renews that as it opens the file, and HDF5 counts pages from the block's start too.
After any kill, a file of `libver="latest"` needs `h5clear`, as it does without treefold, so only its closed form was checked.
HDF5 still has no journal: a kill in the middle of an index can leave that dataset unreadable.

## O2: conditional writes

A call reads each chunk's version, sees that the array still has its mark, and writes with `If-Match`, or `If-None-Match` for a new chunk. That costs one `HEAD` a chunk.
Marks are edited in the same way. Before the job it tries a wrong version and the right one on the array's document, since some servers ignore or refuse the condition.

Whether a takeover is safe depends on the *earlier* call, and not on the later. So a call that can neither lock nor write conditionally says so in its mark, and other processes refuse such an array.

**What is left.** S3's version is the MD5 of the bytes. If the successor leaves a chunk's bytes as they were, the paused caller's write to it still lands. That caller then marks the array and raises, unless it is killed first.
Such a successor is [now refused](bugs/paused-caller-overwrote-an-unchanged-chunk.md). None of these closes it, by reasoning alone:

- Writing a unique placeholder first only moves the exposed write to the placeholder.
- An upload in parts has another version, but only one other for a small chunk, and obstore takes no condition with it.
- Aborting the predecessor's open uploads would be a true fence. It takes three requests a chunk, and obstore has no call for it.

All of this ran against a mock on loopback, through obstore and s3fs, and against no real service.

## O4: asking HDF5

The first patch refused all of h5py's files with `driver="core"`, since HDF5 reports a backing store for any file that it has read. That refused sound programs.
Now the call sets an attribute, flushes, and looks for it in the file.

## obstore's folder

`LocalStore.prefix` stays relative, though the store has resolved it. Only the error for a missing key names the real folder, so that is read. If it does not, the call is refused.

## Sound programs that are now refused

1. A rerun by a new process after a kill while publishing, in a store with neither locks nor conditional writes: gcsfs, adlfs, a wrapped object store, or units over 64 MiB. So is an item's repeat there. Remove the mark first.
2. A lone caller of a netCDF-3 file in a folder that it cannot write to, or that has no locks.
