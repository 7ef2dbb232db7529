# A script's parallel ufunc failed with `AttributeError`

- **Found by:** an independent model tester.
- **How it showed:** "Can't get attribute" in a worker, for `numba.vectorize(target="parallel")`.
- **Cause:** It is a plain `np.ufunc`, which is pickled by its name.
- **Fix:** It raises `NotSerializable` at the call, with two remedies. It cannot be sent, since numba drops the function that it was made from.
- **Cost:** None known.
- **Test:** `tests/usercode/test_caches.py::test_a_parallel_ufunc_that_no_module_has_is_refused_with_a_remedy`
