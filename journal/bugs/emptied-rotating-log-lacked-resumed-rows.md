# A rotating log with mode "w" lacked resumed items' rows

Found by an independent model tester at d15d7a2e: 32 rows of 96 after a resume, with no message.

- **Cause.** A log that rotates is meant to drop old records, so it was neither compared nor kept. But with "w" every restart empties it.
- **Fix.** Its records are kept with the save and played again, for loguru too. To compare the file would refuse a script that calls `doRollover` as it starts.
- **Cost.** The save grows by those records. After such a rollover, the backup has them too.
- **Test.** `test_every_run_has_each_row_once`.
