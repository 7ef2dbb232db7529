# `accumulate` lost a new image that the kernel returned in a tuple

- **Found by:** an independent model tester, at b040fc4 (`accumulate_loses_a_new_image_in_a_tuple`).
- **How it showed:** Zeros, and no `TypeError`.
- **Cause:** Only a return value of the image's own form was looked at.
- **Fix:** Any returned array counts that has the shape of a part of the image and is not all zeros, while that part still is.
- **Cost:** None known.
- **Test:** `tests/usercode/test_lost_changes.py::test_a_new_image_is_refused_wherever_the_kernel_returns_it`
