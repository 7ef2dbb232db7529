# A hook that was added after the call ran twice
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** In `serial_map_reduce`, a hook that halves gave a quarter.
- **Cause:** Each item's `autograd.grad` ran it, and so did the caller's graph.
- **Fix:** The captured tensors' hooks are taken off while items are differentiated, so such a hook now works on a cluster too. One that `fn` or `setup` adds is refused.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `adds_hooks_after_the_call` and `hooks_its_weights_inside`
