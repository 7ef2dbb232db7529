# `jacobian(vectorize=True)` raised an error that named no remedy
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** "Batching rule not implemented for aten::detach".
- **Cause:** A batched seed cannot leave its process.
- **Fix:** It is refused by name, and listed in the recipe.
- **Cost:** It is refused, not computed.
- **Test:** `tests/answers/test_gradient_programs.py`, `has_a_batch_of_seeds`
