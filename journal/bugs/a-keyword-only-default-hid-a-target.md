# A keyword-only default hid a target

Found by an independent model tester at 90993cce. It was left as a lead: `fn` could hold `out=` as a keyword-only default with no refusal, so a broken call destroyed its own input.

**Cause.** `reached_from` followed only positional defaults.

**Fix.** It follows both.

**Test.** `test_a_target_that_is_a_keyword_only_default_is_held`, in `tests/storage/test_every_target.py`.

**Cost.** None.
