# A file that `fn` kept open was emptied between two stages

- **Found by:** an independent model tester (`own_other_job_empties_a_checkpointed_calls_files`).
- **How it showed:** `fn` wrote to a cached `open(f"rows-{os.getpid()}.txt", "w")`. With `checkpoint=`, 904 to 4,488 of 5,000 rows were in the files, with no error. It took another job of the same caller, or a caller that was paused for 1.4 s.
- **Cause:** A node guessed whether a call with no stage was over: at once if its caller had another job there, and otherwise after a second. The worker then unloaded the call, and the next stage opened the file again under the same pid.
- **Fix:** The guess is gone. A worker keeps the call until the driver's `Ping` no longer names it, and a submitted call now sends that before it waits for its files. A worker lets go earlier only for another call's task, so that models do not pile up in it, and one with open files gets no such task. One that is ended, for memory or because its caller has gone, closes its files as before.
- **Cost:** A node that sits out the later stages keeps its files open until the call ends, as it does without a checkpoint. The call no longer waits a second for its files.
- **Test:** `tests/usercode/test_files_left_open.py::test_no_file_is_opened_again_between_two_sections`
