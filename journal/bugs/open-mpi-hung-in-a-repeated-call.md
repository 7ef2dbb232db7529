# Open MPI hung in a repeated cached call
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A second call timed out with no item mapped.
- **Cause:** A repeat's shared maps are made private, and Open MPI's lay in the group's folder.
- **Fix:** That folder counts as the worker's own.
- **Cost:** None.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `sum_over_a_grid`
