# A stale ufunc, callback or stored kernel went unnoticed

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Workers used an array's later content, with no error, if it had changed before any job used the kernel.
- **Cause:** Only a plain `njit` function was compiled again for comparison.
- **Fix:** So are ufuncs, callbacks, the methods of a `jitclass`, and kernels that call themselves, have an `objmode` block or came from the disk. The comparison leaves out pickles and attributes, which differ between compilations.
- **Cost:** The first job in a process compiles a `cache=True` kernel once in the caller, if it reads a global that is data.
- **Test:** `tests/usercode/test_caches.py::test_so_is_a_kernel_of_any_other_kind`, `::test_so_is_one_that_the_disk_has_from_another_run`
