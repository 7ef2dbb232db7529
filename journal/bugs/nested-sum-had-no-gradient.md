# A sum inside `fn` could not be differentiated
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `NotSerializable`, which asked for just what the program did.
- **Cause:** A call in a worker skipped `differentiable_sum`.
- **Fix:** It no longer does. The outer sum ignores the inputs that the inner one has only so as to refuse them.
- **Cost:** A call inside `fn` looks for tensors, if torch is loaded.
- **Test:** `tests/answers/test_gradient_programs.py`, `nests_a_sum`
