# numpy's print formatter did not travel

**Found by** an independent model tester, at 90993cce.

**How it showed.** Rows of text had `6.54321012e+06` for `6543210.125`.

**Cause.** Settings are plain pickles, so `formatter` and `override_repr` were left out.

**Fix.** They travel with `fn`, as the error callback does.

**Cost.** A formatter that cannot be pickled now refuses the call.

**Test.** `tests/answers/test_libraries_hooks.py`.
