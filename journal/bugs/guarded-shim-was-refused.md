# A shim took the stand-in for the function

- **Found by:** an independent model tester.
- **How it showed:** `NotSerializable` for `if not hasattr(np, "asscalar"): np.asscalar = ...` in an `fn` that the caller had run once.
- **Cause:** The stand-in that refuses a missing name made `hasattr` true.
- **Fix:** A module's missing name is refused from its `__getattr__`. The name is absent for code that assigns it the caller's function.
- **Cost:** Other code's `hasattr` for that name is refused, where only a call was.
- **Test:** `tests/answers/test_state_of_libraries.py` ("shims that the caller has run")
- **Later:** This was [removed](../cutting-the-worker.md#cut), and a shim is refused as any patch is.
