# A function under `pydantic.validate_call` failed the job

- **Found by:** an independent model tester.
- **How it showed:** `RecursionError` while a worker loaded the job.
- **Cause:** The wrapper keeps pydantic's `ConfigWrapper`, whose `__getattr__` recurses while it is empty.
- **Fix:** The wrapper travels with its validators, and without what only building them needs. That includes all of its module's globals.
- **Cost:** A wrapper with `defer_build` is built in the caller.
- **Test:** `tests/answers/test_users_modules.py::test_a_function_whose_calls_pydantic_validates`
