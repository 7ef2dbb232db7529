# The caller's cached slab was given to every rank
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 11,988,000 for 5,994,000, after the script had tried one shot.
- **Cause:** An entry that holds an array travels as data.
- **Fix:** If the caller has started MPI, [each rank makes the call again](../ranks-like-mpiexec.md#a-world-of-one), and must get the caller's value.
- **Cost:** Each rank computes those entries once a call. One that draws at random or writes a file is refused.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_the_callers_cached_entry_counts_only_if_each_rank_gets_the_same`
