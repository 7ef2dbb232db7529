# A worker traced a JAX function with other globals than the caller had

- **Found by:** an independent model tester (`traced_function_sees_a_later_global`).
- **How it showed:** 60 for the loop's 6.
- **Cause:** JAX fixes what a function reads as it traces, and workers trace with the values at the call.
- **Fix:** JAX's cache of traces lists the arguments of each. The caller traces a copy of the function for them, and compares the text and the constants. One that differs raises `NotSerializable` when it is used.
- **Attempts that failed:** A copy that shared numpy's arrays missed a write in place.
- **Cost:** Each call traces again, without compiling, every signature that the caller has traced, on a copy of what the function reaches. It reads JAX's private cache (tried with 0.10), and checks nothing if that is laid out otherwise. A body of `lax.scan` that was traced outside any `jit` is not checked.
- **Test:** `tests/usercode/test_caches.py::test_a_jax_function_that_the_caller_traced_with_other_values_is_refused`
