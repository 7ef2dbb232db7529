# An item's backward step ran under the call's autocast
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** inf for 1.57e6, in a part of `fn` that had turned autocast off.
- **Cause:** The second job restored autocast for the whole item.
- **Fix:** It is off around `autograd.grad`.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `turns_autocast_off_inside`
