# A restart put back too little

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. A file that `copy2` had replaced by one of equal size and time stayed. A private folder came back with mode 755. A kill between an append's note and its write stopped the run.

- **Cause.** Equal states were taken for no change, folders were made afresh, and only the last note counted.
- **Fix.** A kept original always goes back, folders keep their modes, and the last two notes count.
- **Cost.** None.
- **Test.** `test_a_restart_finds_the_first_of_two_alike_files_and_a_folders_mode`, `test_an_append_that_was_noted_and_not_made_is_taken_back`.
