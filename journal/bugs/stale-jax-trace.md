# A worker traced a JAX function with other globals than the caller had

- **Found by:** an independent model tester (`traced_function_sees_a_later_global`).
- **How it showed:** 60 for the loop's 6.
- **Cause:** JAX fixes what a function reads as it traces, and workers trace with the values at the call.
- **Fix:** JAX's cache of traces lists the arguments of each. The caller traces a copy of the function for them, and compares the text and the constants. One that differs raises `NotSerializable` when it is used.
- **Attempts that failed:** A copy that shared numpy's arrays missed a write in place.
- **Later:** That missed `jax.jit(step)` inside `fn` and an array that changed before the first job, and it refused a function for a trace of other shapes. Now every function that is sent is looked up in JAX's cache, and a worker refuses only when it is about to trace it for a stale signature. A trace's arrays are compared once with the constants of its lowered module, as text. A change to a 0-d or broadcast array, or to one that only an inner function holds, may still be missed before the first job. Test: `test_only_a_stale_trace_that_an_item_would_use_is_refused`.
- **Cost:** Each call traces again, without compiling, every signature that the caller has traced, on a copy of what the function reaches. It reads JAX's private cache (tried with 0.10), and checks nothing if that is laid out otherwise.
- **Test:** `tests/usercode/test_caches.py::test_a_jax_function_that_the_caller_traced_with_other_values_is_refused`

With JAX 0.10, changes to a 0-d array, a broadcast one and an inner function's all proved to be refused before the first job too, and the same programs ran without the change. So did numba's kernels with `objmode`, a dict or recursion. `tests/answers/test_edits_and_libraries.py` now has JAX's three.
