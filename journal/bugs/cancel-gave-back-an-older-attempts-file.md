# A run that ended short gave back an older attempt's file

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. A cancel as the third attempt began put the first iteration's model over the fourth's.

- **Cause.** A path counted as settled only if the furthest attempt's file lay aside.
- **Fix.** The furthest attempt that has changed a path settles it, and what only the last has made goes aside. What unsaved items have written over older files is copied before they run again.
- **Cost.** That copy.
- **Test.** `test_a_stopped_run_keeps_the_furthest_attempts_file`, `test_a_cancel_gives_back_what_items_had_written_over_older_files`.
