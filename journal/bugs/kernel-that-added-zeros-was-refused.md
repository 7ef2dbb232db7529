# A kernel that added a dead shot's zeros was refused

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** `accumulate` said that the kernel had returned a new image, when it had returned its wavefield.
- **Cause:** An image that is still zero [passes for one that was not added to](new-image-in-a-tuple.md).
- **Fix:** Not if it is one array, and the kernel's own code has `image += ...` or `image[...] += ...` and never assigns that name. Other kernels [are still refused](../open-bugs.md).
- **Cost:** None known.
- **Test:** `tests/usercode/test_lost_changes.py::test_a_kernel_that_adds_a_dead_shots_zeros_may_return_an_array`
