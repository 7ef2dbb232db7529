# What a library had read served a later call after the file had changed

**Found by** the project's own review of open bugs (`librarys_cache_serves_a_later_job`).

**How it showed.** The script rewrote a time zone and cleared its own cache. A warm worker still gave 60 for 120.

**Cause.** Only three listed libraries are emptied between jobs. Clearing `zoneinfo` too [had made a right program wrong](../open-bugs.md).

**Fix.** A worker notes the inode, size and times of each file that `open` gives it for reading. If one has changed or gone when it is to begin another call, the worker is replaced, even if it still holds another job (`_worker/checks/files_read`).

**What failed.** Counting only libraries' reads, to spare a loop that rewrites its model's file. `zoneinfo` calls `open` from C, so its read looks like `fn`'s own. An audit hook would see `os.open` too, but it slows all of `fn`.

New workers for every call were tried too. A small call that imports pandas then took 405 ms for 34, as medians of 15 on a busy machine, and the tests of warm workers failed. `fn_leaves_an_entry_in_a_library` still gave 20 for 36, since its items meet within one call. So it was not kept, though it would mend the rest between calls.

**Still open.** Files that compiled code opens by itself, or `os.open`; a file that was missing and has come; and state that comes from no file (`fn_leaves_an_entry_in_a_library`).

**Cost.** A loop that rewrites a file which its items open gets new workers in each round, and those compile their kernels again. So does one whose worker reads 10,000 files. A new worker was earlier measured at 0.4 s for a call of 0.03 s. A job that shares such a worker loads again. The timed cases were not run.

**Test.** `tests/usercode/test_files_that_libraries_keep.py`.

**Later.** `os.open` counts too, through a wrapper. So does a library's open of a missing file, unless that has come by the task's end, as a compiled kernel does. An `os.open` for reading takes 8 µs for 3.
Compiled code is left. Only a tracer sees its opens, and a pure `fn` is to have none. The kernel's count of bytes read would show that there were some, but then every job that uses HDF5 would get new workers, as in the attempt above. So is `os.path.exists`, since a wrapper of `os.stat` would lie under every import.
