# An unchanged object beside a refilled buffer became a copy

- **Found by:** an independent model tester, at b040fc4 (`object_beside_a_refilled_buffer_is_a_copy`).
- **How it showed:** With `zip(stations, segy.trace)`, lookups by station missed and the sum had 30 keys for 3.
- **Cause:** If any part of an item had changed, all of it was rebuilt from its pickle.
- **Fix:** The saved item remembers the caller's objects. Those that no drawing has changed take the places of their copies.
- **Cost:** Restoring an item takes a comparison and may take a second pickle. Parts that the iterator replaces stay in memory until it ends.
- **Test:** `tests/answers/test_drawing.py::test_only_what_has_changed_is_restored`
