# An exception with a length of 0 was taken for success

- **Found by:** an independent model tester, at b040fc4 (`falsy_exception_gives_none`).
- **How it showed:** `job.result()` gave None, and the report had no error.
- **Cause:** `Future.result` before Python 3.13, and the driver itself, tested an exception for truth.
- **Fix:** They test for None, and `Job` has its own `result`.
- **Cost:** None known.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_an_exception_that_is_false_fails_the_job`
