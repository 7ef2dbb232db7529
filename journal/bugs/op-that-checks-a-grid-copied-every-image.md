# An `op` that checks a grid's spacing copied every image

- **Found by:** an independent model tester.
- **How it showed:** `assert a.grid.dx == b.grid.dx` made a sum of 32 MB images three times slower.
- **Cause:** Any `==` counted as a comparison of objects, for which each merge first runs `op` on copies.
- **Fix:** A comparison of one field on both sides does not count while the operands have only numbers, text or arrays in that field.
- **Cost:** Such a merge walks its operands. Other comparisons and look-ups still copy.
- **Test:** `tests/answers/test_identity.py::test_an_op_that_compares_only_numbers_gets_no_copies`
