# A module's pybind11 object failed the job

- **Found by:** an independent model tester (`pybind11_global_fails_the_job`). b040fc4 does not have it.
- **How it showed:** `TypeError: unhashable type: 'instancemethod'`, for a global that held an enum of pybind11's or a TorchScript function.
- **Cause:** [The search for hooks](setstate-read-its-own-global.md) put each `__setstate__` into a set.
- **Fix:** Only the code of Python functions goes into the set.
- **Cost:** None.
- **Test:** `tests/answers/test_modules_classes.py::test_a_global_whose_setstate_is_compiled`
