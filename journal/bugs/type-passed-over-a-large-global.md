# `type(each) is np.ndarray` passed over a large global

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 0 for 8, with no error.
- **Cause:** `vars()` gives a stand-in for a large global that no code names, and `type` does not ask it.
- **Fix:** The global travels if a worker lists its namespace and any of the job's code uses `type`. After `submit`, which has no copy, that is refused.
- **Cost:** Such a job sends it even if it only skips it.
- **Test:** `tests/answers/test_modules_classes.py::test_a_global_that_is_picked_by_its_exact_type_travels`
