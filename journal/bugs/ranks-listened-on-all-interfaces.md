# Ranks and `mpiexec` took connections from other machines
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** An account with no key could connect to each, on the node's outer address.
- **Cause:** Nothing limited MPI's transports, and both `mpiexec`s bind to all addresses.
- **Fix:** [Only local transports, and a preloaded `bind`](../ranks-like-mpiexec.md#listeners).
- **Cost:** A site's `UCX_TLS`, `FI_PROVIDER` and Open MPI's `pml` and `btl` are overridden in groups. Loopback ports still ask for no key.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_no_process_of_a_group_listens_beyond_loopback`
