# A stopped repeat lost a record on a server
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Items delete their record, compute and store it. After a pause of three seconds, a finished item's record was gone.
- **Cause:** The kernel counts no byte of a `send`, so the items seemed to write nothing.
- **Fix:** A `connect` by Python's `socket` counts as a write. Compiled code's does not, unless it leaves the socket open: no counter of the kernel's shows it, and to stop at every call would slow pure jobs. A probe's requests are still real.
- **Cost:** Items that only read from a server are treated as writers after a fault.
- **Test:** `tests/faults/test_no_lease.py::test_a_loser_that_is_stopped_with_nothing_open_is_mapped_once_more`
