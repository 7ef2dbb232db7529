# A sparse tensor arrived without `requires_grad`
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 1.0, a penalty's share alone, for 11.3.
- **Cause:** torch's pickle of a sparse tensor leaves the flag out.
- **Fix:** It travels detached, and gets its flag back.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `has_sparse_weights`
