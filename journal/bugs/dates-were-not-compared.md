# The proof that an object is unchanged passed over dates, decimals and complex numbers

- **Found by:** the project's own tests, at 7c4f6bc (`test_what_no_copy_can_restore_is_refused`).
- **How it showed:** On Python 3.15 an advanced `range` iterator counted as unchanged. A changed date in a returned item would have been lost.
- **Cause:** The parts of a value of an immutable type were found and then not compared.
- **Fix:** They are compared.
- **Cost:** None known.
- **Test:** `tests/values/test_sameness.py::test_no_value_is_the_same_as_another`
