# A sparse gradient could not be added to a later dense one
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** torch's `RuntimeError`.
- **Cause:** torch adds them only with the dense one first.
- **Fix:** A sparse share puts the dense one first.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `has_sparse_and_dense_gradients`
