# A dead shot's 0 widened a sum by `np.add`

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** With `initial=0`, float32 images came back as float64, and int32 ones were refused.
- **Cause:** Every Python number became a numpy one, though in a loop only the first value meets `initial`.
- **Fix:** Beside a Python `initial`, later zeros stay Python's. At first all later numbers did, and a second tester got `inf` from float16 values beside large Python floats. Two zeros that meet each other [still widen the sum](../open-bugs.md).
- **Cost:** A stand-in other than zero still widens the sum. Narrow integers that overflow beside many Python zeros can raise `NotAssociative`.
- **Test:** `tests/usercode/test_trial_of_op.py::test_a_python_zero_widens_a_ufuncs_sum_only_where_it_does_a_loops`
