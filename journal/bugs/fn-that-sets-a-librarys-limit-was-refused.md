# An `fn` that sets a library's limit itself was refused

- **Found by:** an independent model tester.
- **How it showed:** `NotSerializable` for `Image.MAX_IMAGE_PIXELS = 1e10` in `fn`, once `fn` had run in the caller.
- **Cause:** The caller's number differed from the worker's, and so counted as a [patch](patched-library-was-ignored.md).
- **Fix:** A number is not compared if the job's code assigns that name.
- **Cost:** A patched number is missed if the job's code assigns another object's attribute of the same name.
- **Test:** `tests/answers/test_state_of_libraries.py`, "limit that fn sets itself"
