# A worker compiled a kernel with other globals than the caller had

- **Found by:** an independent model tester, at b040fc4 (`numba_kernels_compiled_in_a_loop`).
- **How it showed:** Three kernels that were compiled in a loop all became the last.
- **Cause:** numba fixes a global's value as it compiles, and workers compile again with the values at the call.
- **Fix:** The values that numba recorded are compared with today's, and so are those at the first job that used that compiled version. A kernel that differs raises `NotSerializable` when it is used. JAX keeps no record, and numba none of a module's attributes or an array's content, so a change before the first job stays unseen there.
- **Later:** JAX has [its own check](stale-jax-trace.md). The first job that meets a version of an `njit` kernel that reads a module's attribute or a small array now compiles it again in the caller, and compares LLVM's text without its names. That costs one compilation, with the `fastmath` and `error_model` that the version took from its first caller. It tells nothing for a kernel whose text differs each time (`objmode`, strings, dicts), that calls itself, or that came from the disk. Test: `test_so_is_one_whose_array_or_modules_attribute_changed_before_any_job`.
- **Cost:** Such a program must call `recompile()`.
- **Test:** `tests/usercode/test_caches.py::test_a_kernel_that_the_caller_compiled_with_other_globals_is_refused`

**A report that was no bug.** An `fn` that sets a kernel's global and puts it back got the first call's value in the second. A run gave 3.0 twice, for a plain kernel and for one that calls `register_jitable`. numba freezes a global at the first call, so a loop gives that too.
