# Keys that workers made were counted apart

- **Found by:** an independent model tester, at b040fc4 (`keys_made_in_workers_are_not_summed`).
- **How it showed:** Keys from a `functools.cache` gave 44 entries for 3, and the NaN of `json.loads` 17 for 2.
- **Cause:** Such an object has no token, so each partial's pickle made another.
- **Fix:** Nothing can merge them, so each item's value is searched for keys that something outside it holds and that do not equal their copies. Those raise `NotSerializable`. Keys that `op` makes are not searched.
- **Cost:** A walk over each value that is not an array or a number.
- **Test:** `tests/answers/test_identity.py::test_a_key_that_would_be_counted_apart_is_refused`
