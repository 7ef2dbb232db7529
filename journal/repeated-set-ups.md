# A repeated set-up is stopped before it overwrites

## Problem

A loop runs a cached call or `setup` once. Every worker runs it again, and a cached one in every call. `volume[:] = -1` or `DELETE FROM picks` then wiped what items had written.
The tracer compared samples afterwards: 256 pages of a file, and the first rows and the counts of each table. The error came after the loss, small resets went unseen, and 300 commits to 200 MB took 44 s.

## Options

| Option | Result |
|---|---|
| Sample more | Not built. Each earlier round of that had left a smaller reset unseen. |
| Stop a repeat's write if the file's ctime is later than the first job's start | Prototyped (+116, −477 lines). Two scripts passed, and 15 of 91 tests broke. By reading, it had five holes: it compared a worker's clock with a file server's; a slow first run could still wipe; a retry of the first item counted as the first run; an item could write between the check of equal bytes and the write; and it shared the user's own copy-on-write maps. It also ignored `ignore_files=`. |
| Let later runs wait at their start for the first | Not built. A pure loader of 10 s would take 20. |
| Let only the very first run overwrite | Not built. Workers that all fill one file alike would be refused whenever one was ahead of the first. |
| A heartbeat from the first run, so that others know whether it lives | Not built. It needs a thread in every worker, and compiled code that holds the GIL stops it. |
| **Runs that begin before any has returned may overwrite. Items wait for all of them, and a later run may change no byte.** | Built. No clock decides. |

## How it works

- A run waits only if it, or one that has returned, had an existing file open for updating, has filled a new one, or has looked at one that is newer than the job. The last covers `if not exists(path): create and fill`. The second was added when 1 of 18 runs of a shared database was refused: the run that made it had passed one that was still inserting. A pure loader waits for nobody.
- A dead run never reports. So the wait ends 20 s after twice the first run's time. A run that has been passed, and has overwritten, fails the job. That error comes after the loss.
- A repeat's `write` of the bytes that are there becomes an `lseek`, and its `pwrite` an empty one. Its shared maps are private while it runs, and their written pages are compared as they go. A program's map cannot be shared again, so it is refused.
- A write to SQLite's journal or log counts as a change of the database. A copy from the log does not, since any reader may make it.
- HDF5 keeps a refused chunk in its cache, and wrote it as the file was closed. So the worker's descriptors of a refused file become read-only. A refused run also left the flag "open for write" in a file of `libver="latest"`, which nobody could open then. A repeat's writes to the superblock are now left out.
- A call with arguments may be its item's work. It may run again for the same item, unless another item has made that call.
- The caller is asked at the start and end of a function's first call in each worker. After that only a function that has shown signs of writing asks at its start. One that first writes in a later call is judged at that call's end. The prototype asked before every followed call, which is 20 questions a second from each worker of a pure memo.

The change of a call's number on Arm follows the kernel's `NT_ARM_SYSTEM_CALL`, and was not run.

## The faults

Tests are in `tests/usercode/test_set_ups_in_place.py`, unless a file is named.

| Id | Fault | Outcome | Test or proof |
|---|---|---|---|
| S1 | A set-up overwrites items' data | Refused before the write | `test_it_may_blank_old_data_but_not_an_earlier_calls`, with 11 kinds of writer |
| | A slow first run does | Items wait | `test_items_wait_for_a_slow_run_that_began_before_any_had_returned` |
| S2 | It deletes their rows | Refused before the write | `test_it_may_change_no_row_again`, `test_nor_delete_them_from_a_large_database` |
| S3 | It writes other values each time | Refused before the write | The row "another value each time" of S1's test |
| S4 | Fed programs overwrite one file as they end | An earlier call's file is kept. Within one call the job fails, since neither program's file would have all rows. | `test_output_at_the_end.py` |
| S5 | A set-up or an import writes to a server again | No fix | Nothing at a socket tells a read from a write. To refuse all that connect [was tried](open-bugs.md), and refused a module that only fetches its settings. Dask, Ray, Spark and joblib repeat an import's write too. |
| New | After a restart, a set-up wipes what resumed items had left | The call fails, and its save is void | `tests/checkpoints/test_resumed_set_ups.py` |

The last was found while requeued jobs were tried: a cached function that writes a table's header left 32 of 40 rows, with no error. A save now lists what its set-ups made, so that they may renew those files.
To stop it beforehand, every worker would need the list of all saved outputs. The items' files can be made again, so the error comes afterwards.

## Sound programs that are now refused

Six of the tests' programs. Each has the same upgrade step: do it in the script, or list the file in `ignore_files=`.

| Program | Is its file the loop's? |
|---|---|
| It counts its runs in a cell of the items' volume | No |
| It counts them in a row | No |
| It inserts a row each time | No |
| It notes in the volume who ran it last | Yes |
| Two note their stages in one row | Yes |
| It renews a side table in the items' database | Yes |

By reasoning, so is a set-up that updates an old file on each node's own disk, if one node begins late, and a program of a repeat that maps a file for writing and only reads it.

## Left

Maps in `/dev/shm`, and calls that are not followed, were [mended later](bugs/a-guess-let-a-set-up-wipe-rows.md). A transaction that a repeat leaves open in SQLite's log mode is committed unseen. Without `ptrace`, only Python's `sqlite3` and `open` are checked.
