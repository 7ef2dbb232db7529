# A live value's cached property in a slot was filled from a new file

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 16,000 for 8,000 under `attrs.define`, after a file was rewritten and a worker killed.

**Cause.** A property whose fills could not be heard was dropped, with no other guard.

**Fix.** Such a value may keep anything that items read, as one with an unlisted library's object may.

**Cost.** Items over such values are traced.

**Test.** `tests/answers/test_values_that_last.py`.
