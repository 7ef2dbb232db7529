# A new axis in a library's small array was not refused

- **Found by:** an independent model tester (`reshape_in_a_librarys_object_is_missed`).
- **How it showed:** Another sum than the loop's 44, with no error.
- **Cause:** The watch squeezed such arrays, since scipy broadcasts its bounds on a read.
- **Fix:** The number of axes counts. scipy only stretches one that is there.
- **Cost:** None known.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy` ("new axis in a library's object")
