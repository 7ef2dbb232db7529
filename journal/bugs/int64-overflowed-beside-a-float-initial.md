# int64 and float32 values overflowed although initial was a double
- **Found by:** an independent model tester, at b040fc4 (`int64_overflows_though_initial_is_a_float`).
- **How it showed:** `lambda a, b: a * b` over int64 from 1.0 gave -8.8e18 for 2.7e32.
- **Cause:** the trial compared the types' sizes, and not their ranges.
- **Fix:** it doubles the tried values twenty times, in their own type and in doubles, and refuses `op` if the two part. To refuse every such pair of types would refuse everyday sums.
  Values over 1 MiB, and float32 under a proved `op`, are not tried so.
- **Cost:** a product of int64 or float32 from a double is refused even if it is short enough to fit. `operator.mul` is widened, and is not.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_op_whose_tree_is_not_its_loop_is_refused`
- **Found later:** squaring also doubles a float's rounding, so products of float32 rotations were refused (`product_of_float32_rotations_is_refused`). For floats only infinity and zero count now. Test: `test_an_associative_op_gives_the_loops_value`.
