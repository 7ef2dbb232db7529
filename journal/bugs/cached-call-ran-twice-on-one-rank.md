# A cached call ran twice on one rank
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 306,450 for 29,700. Rank 1 received each broadcast one late.
- **Cause:** A call that has drawn from `os.urandom` was made again to look for made-up names, and only rank 0 had drawn.
- **Fix:** A rank never makes it again.
- **Cost:** Such a name shows only if two groups differ, or if it holds the time or a process's id.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `correlate`
