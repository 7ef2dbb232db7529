# A lazy target stored nothing

Found by an independent model tester at 90993cce. With `out=xarray.open_zarr(p)["image"]` the call succeeded, and the store kept its zeros.

**Cause.** Anything with three attributes was a target. An assignment to these changes a copy or a graph.

**Fix.** Lazy arrays of xarray and dask, and copy-on-write maps, are refused before the job.

At first a variable passed once its values had been looked at, since xarray then keeps them in memory. So a plot before the call brought the bug back. Now only `load()` makes it a target. A `copy()` is refused with it, as xarray keeps nothing that tells it from the original.

**Test.** `test_a_look_at_a_stored_xarray_does_not_make_it_a_target`, and `test_what_would_not_reach_its_store_is_refused`, in `tests/storage/test_every_target.py`.

**Cost.** Such a program must open the array with the store's own library.
