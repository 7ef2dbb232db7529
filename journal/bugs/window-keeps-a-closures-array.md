# A Window kept a work array of `fn`'s closure

- **Found by:** an independent model tester, at b040fc4 (`window_keeps_a_captured_work_array`).
- **How it showed:** 11 for 9, with `fn` under `functools.cache`.
- **Cause:** A frame's `f_locals` lists free variables too, so the array looked like a local on its last use.
- **Fix:** Only true locals count.
- **Cost:** None known.
- **Test:** `tests/answers/test_forms.py::test_a_value_is_the_callers_own`
