# A restart's items repeated their rows, or went unseen

Found by an independent model tester, at 9f12bb3f. An `imap`'s rows came twice in an older table. A child process's items read a later model: 54 for 18. In the first prototype, a volume that items had filled under `same_inputs=True` was made anew.

- **Cause.** Such rows were allowed, and the tracer heard nothing of those items' files.
- **Fix.** It now hears of them. Rows that cannot be taken back stop the restart before the call, unless `ignore_files=` lists their file.
- **Cost.** Those calls' workers are traced, as any with a checkpoint.
- **Test.** The row `rows-twice` of `test_a_restart_that_would_be_misled_is_stopped`, `test_rows_may_come_twice_in_a_file_that_is_listed`, `test_the_files_of_a_childs_items_and_of_those_that_are_vouched_for_are_the_runs`.
