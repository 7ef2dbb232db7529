# A script's `load` made `np.load` a rank's value
- **Found by:** an independent model tester, in the first refusal of the caller's rank (e902b0d9).
- **How it showed:** `NotSerializable` for `model = np.load(...)`, beside a function `load` that uses its rank. And `mpi.Get_rank()` passed unseen, since its owner had no communicator's name.
- **Cause:** The search of the program's text knew functions by their last name, and ranks by their owner's.
- **Fix:** A call on an imported library is none of the script's functions, and `Get_rank` counts on any owner. A rank that the text does not show [still passes](../../docs/known-issues.md).
- **Test:** `tests/ranks/test_like_mpiexec.py`, the row "who" and `test_what_ranks_work_out_themselves_or_have_alike_is_not`
