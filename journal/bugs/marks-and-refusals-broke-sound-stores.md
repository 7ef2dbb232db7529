# Marks and refusals of `out=` broke sound programs

Found by an independent model tester, after the first fixes to `out=`. Marking a consolidated group undid another process's attribute, left finished arrays marked, and failed where the group was read-only. A full disk failed a map that needed no room. xarray's arrays in memory were refused.

**Cause.** The group's document has other writers, and none takes a lock. A mark that could not be written was an error. We judged xarray's arrays by their outer wrapper, and by the Dataset around them.

**Fix.** Calls take turns at the group's folder. The document is exchanged in one step, and put back if it was newer than the one that had been read. Where there is no such exchange, as on NFS, a short race remains. We kept the mark all the same, since without it a torn array looks whole.
A mark is left out where it cannot be written. An xarray array that has been read into memory is accepted.

**Test.** The last five in `tests/storage/test_every_target.py`.

**Cost.** Up to 4 s for a call whose user holds an `flock` on a consolidated group.
