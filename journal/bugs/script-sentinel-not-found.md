# A script's `sentinel` failed the job

- **Found by:** an independent model tester, at b040fc4 (`script_sentinel_not_found`).
- **How it showed:** On Python 3.15: module '__main__' has no attribute 'MISSING'.
- **Cause:** It pickles by name.
- **Fix:** It is made again and has a token, as an `object()` has.
- **Cost:** None known.
- **Test:** `tests/answers/test_newer_syntax.py::test_functions`
