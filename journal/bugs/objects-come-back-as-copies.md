# Unchanged objects came back as copies

- **Found by:** an independent model tester, at b040fc4 (`items_with_back_references_come_back_as_copies`, `functions_as_items_come_back_as_copies`, `items_with_slots_come_back_as_copies`, `keys_with_their_own_hash_are_not_summed`).
- **How it showed:** Counts by station, function or torch parameter had a key for each task, and `shot in result` was false.
- **Cause:** The token travelled around a copy of the object, which fails if the object holds itself or cannot be copied. Origins were kept under weak references. Only objects with `object`'s own hash had tokens.
- **Fix:** The token comes first and the state follows, so the graph does not matter. Origins are kept by id. Any object with `object`'s `==`, and any tensor, has a token.
- **Cost:** Tensors among the items put their ids into pages, so a node's kept page is of no use if the tensors are made anew.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`, `tests/answers/test_identity.py::test_a_librarys_objects_as_keys`
