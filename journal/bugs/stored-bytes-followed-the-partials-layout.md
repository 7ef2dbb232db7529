# Stored bytes followed the partial's layout

Found by an independent model tester at 90993cce. A big-endian result was stored as 5.8e-42 for 36.0, and Zarr's `Delta` filter got 99% of a Fortran-ordered image wrong. Neither raised.

**Cause.** The staging file took raw bytes and was read as native. Filters flatten in memory order.

**Fix.** `staging.as_stored` converts each box to C order and native byte order, before any file or codec sees it.

**Test.** `test_stored_values_never_depend_on_the_layout`, in `tests/storage/test_every_target.py`.

**Cost.** One copy of a box that has another layout.
