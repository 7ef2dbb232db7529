# A module's `rank` was the caller's on every rank
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 360 for 180. A cached property that the caller had filled doubled a sum too.
- **Cause:** Globals and attributes have the caller's values.
- **Fix:** The call is refused if it uses [one that the program's text sets from a rank or size](../ranks-like-mpiexec.md#a-world-of-one).
- **Cost:** The user's modules are parsed once. It is a guess, and misses a rank that a library has asked for.
- **Test:** `tests/ranks/test_like_mpiexec.py`, `test_what_the_caller_took_from_its_rank_is_refused`
