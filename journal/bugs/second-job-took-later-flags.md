# The second job took the `requires_grad` flags of the moment
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Thawing or freezing a tensor before `backward` raised. By reading, replacing one with its `.detach()` dropped its gradient.
- **Cause:** The flags were neither kept nor in the digest.
- **Fix:** The call's flags are put back during the second job. The digest tells which tensors need a gradient, by their identity.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `freezes_and_thaws_after_the_call` and `detaches_its_weights_after_the_call`
