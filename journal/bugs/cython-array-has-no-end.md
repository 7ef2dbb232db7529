# An array from Cython failed the call

- **Found by:** an independent model tester, at b040fc4 (`array_from_cython_fails_the_call`).
- **How it showed:** capturing scipy's `Rotation` raised `RecursionError`.
- **Cause:** the search for the owner of an array's memory followed `.base` round a circle.
- **Fix:** it stops at an object that it has seen.
- **Cost:** none known.
- **Test:** `tests/answers/test_classes_by_value.py::test_a_class_is_the_callers[an array from Cython]`
