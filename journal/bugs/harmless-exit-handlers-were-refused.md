# An exit handler or `__del__` that writes no file was refused
- **Found by:** an independent model tester (`handler_that_tells_a_solver_to_quit_is_refused`, `cached_reader_with_getattr_in_del_is_refused`).
- **How it showed:** `JobError` for a healthy job.
- **Cause:** Any `write` or `commit` counted, and `getattr` brought in all of a class's methods.
- **Fix:** Only methods that are named count. `write` and its like count only beside `open`, or if the handler holds a regular file that is open for writing, and `commit` only while a SQLite transaction is open. Those are looked at after each task.
- **Cost:** A handler that writes by another way passes. One that names `np.save` in a branch which it would not take is still refused.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_method_that_a_finalizer_does_not_call_is_no_bar` and the next two
