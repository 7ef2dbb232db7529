# A log was rotated without its lock
- **Found by:** reading. Its test confirmed the rotation.
- **How it showed:** Where the file system has no locks, or a paused worker kept one for 10 s, two workers could rotate at once and remove each other's records.
- **Fix:** A worker that lacks the lock writes its record, and does not rotate.
- **Cost:** Without locks, the log grows past its limit during the job.
- **Open:** A record that is written while a paused worker is between compressing the log and removing it.
- **Test:** `tests/report/test_rotating_logs.py::test_a_rotator_that_compresses_the_log_loses_no_row[False]`
