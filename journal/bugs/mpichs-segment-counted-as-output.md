# A plain job that loaded MPICH failed at a lost worker
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `fn left /dev/shm/mpich_shm_... open`. A checkpoint was refused, and each worker left 1 MB behind.
- **Cause:** Only ranks unlinked MPICH's segment.
- **Fix:** Any worker does, after the early imports or the task that started MPI.
- **Cost:** A worker that is killed within that task still leaves its segment.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_a_plain_job_that_loads_mpi_outlives_a_worker_saves_and_leaves_no_segment`
