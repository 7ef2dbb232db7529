# A `ContextVar`'s value travelled as its default

- **Found by:** an independent model tester, at b040fc4 (`context_variable_loses_its_value`).
- **How it showed:** `GAIN.get(1)` gave 1 where the caller had set 10.
- **Cause:** An argument of `get` overrides a default, but not a value.
- **Fix:** The value is set in the worker's context, until the job ends.
- **Cost:** A thread that `fn` starts sees the default, as in a loop.
- **Test:** `tests/usercode/test_caches.py::test_a_context_variable_has_the_callers_value_and_its_own_default`
