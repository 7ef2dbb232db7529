# The trial of op crashed the process
- **Found by:** a model, while it tried ordinary programs against another fix.
- **How it showed:** a segmentation fault, for values with a `uint8` array and a frame with a categorical column, under a wider `initial`.
- **Cause:** to see whether `op` can overflow, the trial filled every narrow integer array with its limit, also the codes that pandas follows unchecked.
- **Fix:** it fills or renumbers only the value's own leaves.
- **Cost:** none.
- **Test:** `tests/usercode/test_trial_of_op.py::test_the_trial_leaves_a_librarys_indexes_alone`
