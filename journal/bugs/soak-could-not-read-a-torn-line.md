# The soak could not read its own record
- **Found by:** the project's own CI.
- **How it showed:** `JSONDecodeError`, before any promise was judged.
- **Cause:** A line held part of one attempt's event and then another's. Workers append to one file, and a kill can cut a write short.
- **Fix:** The reader takes the whole event on such a line. It drops the fragment, as it did at a file's end.
- **Cost:** None.
- **Test:** `tests/test_soak.py::test_the_event_after_a_write_that_was_cut_short_is_read`
