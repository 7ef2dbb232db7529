# A script's `toolz.curry` function failed to load
- **Found by:** an independent model tester.
- **How it showed:** `AttributeError: module '__main__' has no attribute ...`, from a worker.
- **Cause:** toolz pickles it by its name.
- **Fix:** A script's travels by value.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_libraries.py`
