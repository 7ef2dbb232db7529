# An iterator changed a setting through a helper for one late item

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 2,000 for 2,004, with no error.
- **Cause:** After the first 256 items, only variables that the iterator's code assigns by name were looked at for every item.
- **Fix:** The small dicts, lists, sets, arrays and objects nearest to `fn` are compared with shallow copies after every item.
- **Attempts that failed:** None.
- **Cost:** Up to 1,024 comparisons of addresses for each item, or as many numbers. Larger containers and arrays, and an object of which the iterator also changes a field of its own are still looked at only now and then.
- **Test:** `tests/answers/test_drawing.py::test_what_no_copy_can_restore_is_refused`
