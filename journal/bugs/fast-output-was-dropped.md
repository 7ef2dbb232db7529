# Output was dropped if workers printed quickly

- **Found by:** an independent model tester, at b040fc4 (`prints_are_dropped`).
- **How it showed:** 1,017 of 3,000 lines and 106 of 300 records of errors arrived.
- **Cause:** A node dropped what went over 256 kB/s, and all output while its connection was down.
- **Fix:** The caller confirms output, and a node sends it again on a new connection. Workers wait while 256 KiB are unconfirmed, or 16 MiB wait for the caller's reader. For a silent caller a node keeps 4 MiB, and counts the rest.
- **Cost:** A new message. A job that prints faster than its reader reads is slowed, as a loop is.
- **Test:** `tests/report/test_output_is_queued.py`
