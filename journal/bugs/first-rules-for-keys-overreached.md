# The first rules for keys and for unchanged objects overreached

- **Found by:** an independent model tester, at 1f1809e (`change_to_a_cached_property_is_lost`, `optimizer_comes_back_without_its_model`, `figure_cannot_be_returned`).
- **How it showed:** A change to a `cached_property`'s value was lost, an optimizer came back without its network, and a figure was refused.
- **Cause:** Cached values were left out of the proof that an object is unchanged. The dicts inside a library's objects were judged as if `op` merged them.
- **Fix:** Nothing is left out of the proof; a new cached value only excuses a key. The insides of a library's objects are its own affair.
- **Cost:** A change that `fn` makes to the new cached value of a key does not come back.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`, `tests/answers/test_identity.py::test_a_librarys_objects_as_keys`
