# Interned objects all became the default one
- **Found by:** an independent model tester (`interned_objects_become_the_default_one`).
- **How it showed:** `[10000] * 4` for four units, and the caller's own default was overwritten.
- **Cause:** A copy was made by calling `__new__` with no arguments, which gave the shared object.
- **Fix:** Its result is used only if a second call gives another.
- **Cost:** One more call of `__new__`.
- **Test:** `tests/answers/test_state_of_classes.py`, row `interned by __new__`
