# Each worker drained a cached generator again

- **Found by:** an independent model tester (`cached_generator_is_drained_by_each_worker`).
- **How it showed:** With two workers, items counted every member twice, with no error.
- **Cause:** A generator has no pickle, so its mark was only its identity.
- **Fix:** The mark of a cached generator also says whether it is new, begun or finished. One inside a cached value [is still open](../open-bugs.md).
- **Cost:** It is refused even under a key that only one item uses, as any change to a cached value is. `scratch=` allows it.
- **Test:** `tests/answers/test_writes_are_refused.py`, "generator that is drained".
