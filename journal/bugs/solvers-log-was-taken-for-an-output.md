# A solver's log in a cached work folder was refused as an output
- **Found by:** an independent model tester (`solvers_log_in_a_work_folder_is_refused`).
- **How it showed:** `NotSerializable` for a program that gave the right value.
- **Cause:** Every unread file counted as an output.
- **Fix:** A `.log` that the caller's folder has too, and that the task has begun anew, is none. Waiting for a later item to overwrite a file of any name would not do, since a worker may get only one item.
- **Cost:** Such a log stays in the worker's folder. One of another name is still refused.
- **Test:** `tests/usercode/test_caches.py::test_a_log_that_each_item_begins_anew_is_no_output`
