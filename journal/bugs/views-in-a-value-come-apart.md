# Views inside a value came apart from their array

- **Found by:** an independent model tester, at b040fc4 (`views_inside_a_value_come_apart`).
- **How it showed:** With `+=` on a flat gradient, its named views kept the first item's numbers: 1.0 for 50.0.
- **Cause:** Each array of a value was copied, and pickled, on its own.
- **Fix:** Arrays of one value that share memory are copied and sent as one region, unless `op` is known never to write through one to another. Views that use under a sixteenth of the memory between them still become arrays of their own.
- **Cost:** Such a value is copied after each merge, and is never stored flat.
- **Test:** `tests/answers/test_views.py::test_views_in_a_value_stay_together`
