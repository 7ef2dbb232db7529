# A maximum of narrow values from a wider initial was refused
- **Found by:** an independent model tester, at b040fc4 (`maximum_with_a_wider_initial_is_refused`).
- **How it showed:** `NotAssociative` for `np.maximum` on uint8 from `np.zeros`, although nothing can overflow.
- **Cause:** the trial compared only the types.
- **Fix:** it first tries `op` on the narrow type's greatest and least values.
- **Cost:** none known.
- **Test:** `tests/usercode/test_trial_of_op.py::test_an_associative_op_gives_the_loops_value`
