# A JAX array of doubles arrived as floats

- **Found by:** an independent model tester, at b040fc4 (`jax_doubles_arrive_as_floats`).
- **How it showed:** 0 for 8, if 64-bit mode was on only where the array was made and used.
- **Cause:** `device_put` narrows by the mode that is in force as the job loads.
- **Fix:** Arrays are loaded in 64-bit mode, which leaves every type as it is.
- **Cost:** None known.
- **Test:** `tests/answers/test_forms.py::test_a_librarys_array_keeps_its_type`
