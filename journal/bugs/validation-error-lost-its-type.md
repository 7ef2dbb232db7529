# pydantic's `ValidationError` arrived as `RemoteError`

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** `except ValueError` did not catch it.
- **Cause:** Only a `__reduce__` in Python was used, and this compiled class cannot be made without arguments.
- **Fix:** A library's compiled `__reduce__` is used if a blank exception cannot be made.
- **Cost:** None known. One whose input is large or cannot be pickled is a `RemoteError`, as at b040fc4.
- **Test:** `tests/usercode/test_exceptions_that_travel.py::test_a_compiled_exception_that_needs_arguments_has_its_type`
