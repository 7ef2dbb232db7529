# The ranks of a group had different `$TMPDIR`s
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 748,500 for 2,997,000, when rank 0 added the slabs that it found there.
- **Cause:** Each rank was a worker with a folder of its own.
- **Fix:** They inherit one from the leader. Only their copies for undoing writes stay apart.
- **Cost:** None.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `add_the_slabs_in_tmpdir`
