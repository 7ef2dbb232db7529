# Other callers' short jobs kept a checkpointed call from returning

- **Found by:** the project's own soak (`progress_flows`, seed 1000001).
- **How it showed:** A call whose `fn` leaves a file open had its result after 2.4 s, said `"done"`, and returned after 16.3 s. Beside a caller that ends a job every 0.3 s, a call with an open gzip file waited until its `timeout`, and returned with the file incomplete and a warning.
- **Cause:** A worker keeps a call's last stage, and so its files, for a second in case another stage comes. That second began anew whenever any caller's job ended on the node. And a blocking call said `"done"` before it waited for the files, and nothing during the wait.
- **Fix:** Only the end of one of that call's stages begins the second ([since removed](file-was-emptied-between-stages.md)). A blocking call goes on with its progress during the wait, says what it waits for, and then says `"done"`. With a checkpoint it waits once, where it waited and warned twice.
- **Cost:** None known.
- **Test:** `tests/usercode/test_files_left_open.py::test_another_callers_short_jobs_keep_no_checkpointed_calls_file_open`, `::test_progress_goes_on_until_the_files_are_closed`
