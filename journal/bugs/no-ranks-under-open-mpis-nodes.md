# A node that Open MPI had launched started no ranks
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `ChildProcessError`, since `mpiexec` refuses to be nested.
- **Cause:** It inherited `OMPI_UNIVERSE_SIZE`.
- **Fix:** It gets only the `OMPI_MCA_` and `OMPI_ALLOW_` variables of Open MPI's.
- **Cost:** None.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_ranks_start_under_a_node_that_open_mpi_launched`
