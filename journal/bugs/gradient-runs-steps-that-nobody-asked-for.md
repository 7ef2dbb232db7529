# A gradient runs steps that nobody asked for
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** `autograd.grad` raised for a tensor that `fn` had changed in place, though it leads only to a leaf of `fn`'s own. At 9f12bb3f it gave the loop's value.
- **Cause:** An item's backward pass now [runs for all its leaves](../real-seeds.md). A loop's `backward()` would raise too, but its `autograd.grad` does not.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/values/gradient_runs_steps_that_nobody_asked_for.py`, expected to fail.
