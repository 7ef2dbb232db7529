# Items were differentiated with a seed of 1
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Under `GradScaler` the gradient was exactly 0. A hook that clips gave 0.0084 for 0.78.
- **Cause:** The sum of the gradients was scaled afterwards, but a backward step need not be linear, and may underflow.
- **Fix:** [Items get the real seed](../real-seeds.md).
- **Cost:** A loop whose seed changes in each step takes two passes.
- **Test:** `tests/answers/test_gradient_programs.py`, `scales_its_loss` and `clips_inside_and_changes_its_seed`
