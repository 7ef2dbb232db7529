# A script's `TypedDict` failed the job

- **Found by:** an independent model tester, at ad4b9056.
- **How it showed:** `TypedDict("Pick", {...})` gave "cannot inherit from both a TypedDict type and a non-TypedDict base class" under Python 3.11.
- **Cause:** Such a class has no `__orig_bases__` there, so it was made again from the base `dict`, which its metaclass refuses.
- **Fix:** That base is left out, and the metaclass adds it.
- **Cost:** None.
- **Test:** `tests/answers/test_newer_syntax.py`, "TypedDict by a call, and its heir"
