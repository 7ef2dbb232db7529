# A kernel that added a dead shot's zeros was refused

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** `accumulate` said that the kernel had returned a new image, when it had returned its wavefield.
- **Cause:** An image that is still zero [passes for one that was not added to](new-image-in-a-tuple.md).
- **Fix:** None; it [is open](../open-bugs.md). We tried to trust a kernel whose own code has `image += ...`. A second tester showed a mistaken kernel with that in only one branch, which then gave 20 for 40 where it had been refused. It was taken out.
- **Cost:** None.
- **Test:** `tests/known_bugs/values/kernel_that_adds_zeros_is_refused.py`, and the row `adds_in_one_branch` in `tests/usercode/test_lost_changes.py`
