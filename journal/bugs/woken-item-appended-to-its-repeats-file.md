# An item that woke appended to its repeat's file
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** After a pause of three seconds, files had the rows `0 2 1 2 3 4 5`.
- **Cause:** Every order renewed the lease, but the old attempt was stopped only once the other node had answered an offer.
- **Fix:** A node that was away gets no lease until its offers are settled and it has acknowledged the outcome. Until then it stops every attempt that is not wanted, even at a finished item.
- **Cost:** A round trip or two after a return, and one more map of a finished item that it was in.
- **Test:** `tests/faults/test_no_lease.py::test_an_attempt_that_is_back_adds_no_rows_to_its_repeats_file`
