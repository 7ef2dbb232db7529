# A speculation's loser closed its files under its own writes
- **Found by:** an independent model tester (`batch_writer_is_closed_in_mid_flush`, `file_is_closed_under_a_writing_thread`).
- **How it showed:** 14 finished items' output was gone or unreadable, with no error.
- **Cause:** Only a library's frames in the main thread put off the closing.
- **Fix:** So do a library's write or the user's code in any other thread, and a running function that names an attribute of an object whose `__del__` writes. The worker then finishes its item. Rows that pass only through helpers have [a rule of their own](batch-in-a-local-was-lost.md).
- **Cost:** The call waits for such an item, and raises `JobError` if it is idle for 30 s. Any thread of the user's counts, even one that writes nothing.
- **Test:** `tests/usercode/test_files_left_open.py::test_it_loses_nothing_wherever_it_is_given_up`, `in_mid_flush` and `in_a_thread`
