# A woken item's kernel stored into its map
- **Found by:** a model tester, on the changes since 9f12bb3f.
- **How it showed:** A node was paused while an item filled a map in a numba kernel. `imap`'s loop scaled the repeat's file, and the woken kernel then overwrote part of it.
- **Cause:** A worker with an open gzip log is not killed, but makes its maps private and finishes the item. It did that in a signal's handler, which Python runs only once the kernel has returned.
- **Fix:** The tracer has the stopped thread itself map the file privately, by three system calls at an instruction in the vDSO, before it goes on. That also covers other threads and programs.
- **Weighed and not built:** To kill the worker would lose its log and fail the job. A handler in C would need the tracer's list of maps, and would miss programs.
- **Not run:** Arm.
- **Test:** `tests/faults/test_no_lease.py::test_a_worker_that_is_ending_finishes_its_log_and_changes_no_other_file[a kernel]`
