# int64 values overflowed although initial held Python's integers
- **Found by:** an independent model tester (`object_initial_overflows`).
- **How it showed:** 300 values of 10**17 summed to a negative number under `lambda a, b: a + b + 0`, from an `initial` of dtype `object`.
- **Cause:** the trial compared only numpy's numeric types, and only where the loop's result had one value's shape. `np.add` made int64 of Python's integers.
- **Fix:** a leaf that the loop holds in anything but numbers of numpy's or Python's, such as an object array or a `Fraction`, counts as the widest type. The trial repeats the tree in Python's
  integers, and refuses if int64 would leave them. So a maximum, a count and a product modulo a small prime pass. Under a known ufunc, Python's numbers become object arrays.
  A frame's column counts too if `initial` has it in a wider type (`test_a_frames_columns_do_not_overflow_under_its_own_op`).
- **Cost:** a growing product of int64 is refused even if the job is too short to overflow, as it is from a double.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_op_whose_tree_is_not_its_loop_is_refused`, `test_a_ufunc_does_not_narrow_python_integers_beside_those_of_initial`
