# A node that was restarted with another build was said to refuse connections

- **Found by:** an independent model tester, at 0753a09.
- **How it showed:** The job ended with "every node has refused connections for 60 s", and did not name the build.
- **Cause:** The error looked only at the nodes that had once been fit.
- **Fix:** After the same wait, a node that now answers at such an address gives the error its reason and its type.
- **Cost:** None.
- **Test:** `tests/core/test_restarted_as_unfit.py`
