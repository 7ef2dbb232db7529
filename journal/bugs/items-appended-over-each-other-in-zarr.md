# Items appended over each other's rows in Zarr

Found by an independent model tester at 90993cce. It was left as a lead: `zarr.open(path).append(row)` in each item kept 87 of 100 rows.

**Cause.** An array grows from the shape that its handle has read. Only writes to parts of one chunk were refused.

**Fix.** `append` and `resize` of an array in a folder count as updating it, which only one worker may do.

**Test.** `test_they_may_not_both_add_to_a_zarr_arrays_end`, in `tests/usercode/test_rival_writers.py`.

**Cost.** Items that take turns under their own lock need `ignore_files=`.
