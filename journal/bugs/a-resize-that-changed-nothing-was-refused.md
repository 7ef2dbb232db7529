# A resize that changed nothing was refused

Found by an independent model tester, at d15d7a2e. It came with the check of Zarr arrays that two workers make grow.

Items that called `resize(16)` on an array of 16 raised `ImpureFunction`. `resize((16,))` passed.

**Cause.** The two shapes were compared as text.

**Fix.** They are compared as numbers. It costs nothing.

**Test.** `test_they_may_resize_it_to_the_size_that_it_has`, in `tests/usercode/test_rival_writers.py`.
