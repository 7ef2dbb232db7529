# A restart destroyed later results and saved items' files

Found by an independent model tester, at 9f12bb3f. After one kill, a script's `rmtree` removed all 8 saved items' files, a log with mode `"w"` kept 2 of 10 items' records, and a cancelled restart left the first of five models. None had a copy.

- **Cause.** Earlier attempts' files were hidden in place, and only listed kinds of change got a copy.
- **Fix.** They are renamed aside before the script begins, and come back at their call's replay or when the restart ends short.
- **Cost.** Removed and overwritten files keep their space until the run ends.
- **Test.** `test_saved_items_files_outlast_the_removal_of_old_results`, `test_an_ordinary_script_restarts_unaided`, `test_a_fault_at_each_step_of_a_restart`.
