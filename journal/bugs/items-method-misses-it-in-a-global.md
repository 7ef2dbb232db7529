# An item was not in the global set that its own method reads

- **Found by:** an independent model tester, at b040fc4 (`items_method_does_not_find_it_in_a_global`).
- **How it showed:** `self in DEAD` was false in workers: 300 for 200.
- **Cause:** Pages were pickled before the globals that their code brings, and so held second copies.
- **Fix:** Pages are made again after a part that holds any of their objects, or any array.
- **Cost:** Such a job pickles its items twice before it starts.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`
