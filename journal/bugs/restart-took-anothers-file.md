# A restart took another's file for the run's

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. It deleted a new delivery under a name that the script had removed, a model of the same size that was saved over the script's, and edits to an item's output. It also moved locks, and files that others had open.

- **Cause.** Whatever had the noted size was the run's.
- **Fix.** A removal is noted as such. A file is deleted only in the state in which the script closed it, or if it equals its successor. Empty locks and files that others on this machine have open for writing stay.
- **Cost.** Some files stay aside until the user removes them.
- **Test.** `test_a_file_that_another_has_put_in_the_place_of_the_scripts_is_kept`, `test_a_lock_stays_the_same_file`, `test_a_file_that_another_has_open_stays`.
