# Kernels that call each other saw a later array

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Workers used the array's new content and the loop the old, with no error.
- **Cause:** A new compilation of one would call the old other, so none was compared.
- **Fix:** The whole cycle is copied, and compiled from the kernel that was compiled first. That holds too if they have versions for several types: the first has the oldest content of the array, so the others need not be repeated.
- **Cost:** The first job in a process compiles such a cycle in the caller, for each of its kernels that reads an array.
- **Test:** `tests/usercode/test_caches.py::test_so_are_kernels_that_call_each_other`
