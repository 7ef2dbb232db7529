# Records in a `MemoryHandler`, and in a subclass of a gzip file, were lost
- **Found by:** an independent model tester (`buffered_log_records_are_lost`, `subclass_of_a_gzip_file_loses_its_records`).
- **How it showed:** 0 of 12 records, though the job succeeded.
- **Cause:** Nothing stood in for `logging.shutdown`. A `close` counted as the user's by the object's class, and not by the method's.
- **Fix:** A buffer in front of a log file is flushed after each task, and `close` goes by the class that defines it.
- **Cost:** None known.
- **Test:** `tests/usercode/test_files_left_open.py::test_records_that_logging_buffers_are_written`, and the row `subclass` there
