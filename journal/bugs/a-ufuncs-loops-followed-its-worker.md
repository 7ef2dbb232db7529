# A ufunc's loops followed its worker's first item

**Found by** a model, from a tester's lead.

**How it showed.** Under `numba.vectorize` with no signatures, items of floats and of integers gave 2,199,023,255,554 for the loop's 1.2e24.

**Cause.** Such a ufunc casts its arguments to a loop that it has, sooner than compile another. A worker that began at an integer compiled one that overflows.

**Fix.** Workers tell the driver each loop that a ufunc of the caller's gains, with its place in the list, as they tell of cached values. A difference raises `ImpureFunction`.

**Cost.** A job whose workers meet types in different orders is refused even if its values would be equal. Workers that all gain the same loops, but in another order than a loop would, are not noticed.

**A second fix.** A model tester showed that this refused the items 0, 0.25, 0.5, ..., which were right at 90993cce. Workers now also tell the first item that used each loop, and whether any call may have been cast (`_pack/loop_orders`). Different orders pass if none was, and none would be in the items' order. Each call of such a ufunc runs some Python for that.

**Test.** `tests/usercode/test_used_values.py`.
