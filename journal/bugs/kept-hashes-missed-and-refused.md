# Kept hashes were missed, and a field named hash was taken for one
- **Found by:** an independent model tester (`key_with_a_tagged_hash_is_not_found`, `record_with_a_field_named_hash_is_refused`).
- **How it showed:** 0 for 20 with `hash(("cell", row, column))` or a frozen dataclass with slots. `NotSerializable` for a record with `self.hash` and a size of 5 GB.
- **Cause:** an object of numbers was taken to hash only numbers, a state that is a list was left alone, and any `__setstate__` was trusted. An attribute named `hash` counted as the built-in.
- **Fix:** texts within the call of `hash` are terms too, and an object that has such texts and no recipe is refused. A list or tuple state is renewed. A `__setstate__` that only copies is not trusted. Only the global `hash` counts.
- **Attempts that failed:** none.
- **Cost:** any other `__setstate__` is still trusted where no recipe fits.
- **Test:** `tests/answers/test_kept_hashes.py`
