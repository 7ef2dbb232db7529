# The trial of `op` changed a value's closure

- **Found by:** an independent model tester.
- **How it showed:** 48 values for 12 items, with no error, if values are closures over a list that `op` extends.
- **Cause:** A copy of a value shares its functions, and so their cells.
- **Fix:** Copies for a trial have their own cells, defaults and attributes in each of the user's inner functions that holds anything mutable or assigns a `nonlocal`.
- **Cost:** `op` is not tried on a value whose closure holds over 1 MiB, or something that cannot be copied.
- **Test:** `tests/answers/test_identity.py` ("in a closure that op changes")
