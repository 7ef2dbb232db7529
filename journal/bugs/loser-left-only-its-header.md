# The loser of a race left only its header
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Under `speculate=True`, and with no fault, a file had its header and no row.
- **Cause:** A loser with no file open was taken to cut nothing, but it may be between two opens.
- **Fix:** Every stop in mid-item is a cut.
- **Cost:** An item that writes and has lost a race is mapped once more.
- **Test:** `tests/faults/test_no_lease.py::test_a_loser_that_is_stopped_with_nothing_open_is_mapped_once_more`
