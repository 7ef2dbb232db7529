# A cached set-up wiped items' outputs

Found by an independent model tester, at 90993cce.

A cached function wrote a table's header, or opened a netCDF file or a Zarr array with `"w"`. Each worker and call ran it again, and 3 of 8 rows or 8 of 16 shots were gone with no error.

**Cause.** Only `open`, h5py and segyio told of a file that they emptied, and only one that stayed open counted.

**Fix.** The tracer follows cached calls and `setup` (`_worker/checks/set_ups`). A worker whose set-up has touched a path has its later writes watched too. The caller refuses a path that was set up twice, destroyed by a set-up and written by an item.
In a later call the tracer fails the system call itself, so the earlier call's output stays.

| Option | Verdict |
|---|---|
| A hook for netCDF, and one for Zarr | Not built. The next library would slip through. |
| Refuse every set-up that replaces a file | Not built. A cached compile or download, which items only read, is sound. |
| Compare the file before and after the set-up | Not built. A row can land between the look and the truncation, and the schedule would decide the refusal. |
| Count every descriptor that stays open as a write | Tried. It refused a gzip file that held only its header. |

**Not covered.** A node that forbids `ptrace` has only the old hooks, which therefore stay. After 16 calls of a function that touched no file, only one in 50 ms is followed, since a memo may have millions of entries.

**Cost.** A worker that fills a cache now starts a tracer. One whose set-up writes files stops at every call that names a file from then on.

**Test.** `tests/usercode/test_set_ups.py`.
