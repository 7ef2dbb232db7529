# A record, or a ctypes array, no longer wrote through to its array

- **Found by:** an independent model tester, at b040fc4 (`views_lose_their_base`).
- **How it showed:** 0 for 28.
- **Cause:** They pickle their content.
- **Fix:** Each travels as a view of its memory. A view of an array of objects is still a copy.
- **Cost:** None known.
- **Test:** `tests/answers/test_views.py::test_a_captured_view_writes_through`
