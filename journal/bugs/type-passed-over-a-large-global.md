# `type(each) is np.ndarray` passed over a large global

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 0 for 8, with no error.
- **Cause:** `vars()` gives a stand-in for a large global that no code names, and `type` does not ask it.
- **Fix:** The global travels if one function lists a namespace, uses `type` and names the global's class.
- **Cost:** Such a job sends it even if it only skips it.
- **Test:** `tests/answers/test_modules_classes.py::test_a_global_that_is_picked_by_its_exact_type_travels`
