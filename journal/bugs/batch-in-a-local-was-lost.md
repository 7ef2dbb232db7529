# A speculation's loser lost the rows that its item had taken out of a writer
- **Found by:** the project's own review (`batch_in_a_local_is_lost`).
- **How it showed:** Two finished items' rows were in no file, with no error.
- **Cause:** The loser ran the writer's `__del__` in mid-item. Helpers had moved its rows into a local, so no running function named its attributes.
- **Fix:** After each task a worker notes the size of each field of such an object, and the length of its file. While a field is smaller and the file has not grown, the item goes on. A number counts when it has gone back to 0. Without the second condition, an ordinary flush before a stall would fail the job.
- **Since replaced:** That missed rows that leave no such gap. A worker with unfinished output now never closes it in mid-item, which the test's `leaving_no_gap` shows. The known issue had outlived that change.
- **Cost:** If such a field has shrunk for another reason, or was flushed into a gzip file that has yet to grow, the call waits for the item, and raises `JobError` if it is idle for 30 s. That was already so when `fn` called a method of the object.
- **Test:** `tests/usercode/test_files_left_open.py::test_it_loses_nothing_wherever_it_is_given_up`, `in_a_local` and `after_a_flush`
