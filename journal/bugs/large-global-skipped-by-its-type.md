# Code that picked a module's globals by type passed over the large ones

- **Found by:** an independent model tester, at b040fc4 (`large_global_skipped_by_isinstance`).
- **How it showed:** `[v for v in vars(earth).values() if isinstance(v, np.ndarray)]` dropped arrays over 1 MiB: 80 for 1,600,080.
- **Cause:** What has not travelled has a stand-in that raises when it is used, and `isinstance` is no use.
- **Fix:** A stand-in gives the class of the caller's value as its `__class__`, so such code picks it and then raises. `type(x)` cannot be caught. To send every large global for each `globals()` would send gigabytes that nothing reads.
- **Cost:** None known.
- **Test:** `tests/answers/test_modules_classes.py::test_a_global_that_has_not_travelled_is_not_passed_over_by_its_type`
