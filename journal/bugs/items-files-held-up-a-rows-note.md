# Items' files held up the note of a row

Found by measuring [putting files back](../putting-files-back.md) with 100,800 files and 300 calls. A kill after the last iteration stopped the restart at the script's table.

- **Cause.** Notes of items' files and of the script's rows shared one allowance, which each call used up. A note that had to wait was written only with the next.
- **Fix.** Rows have an allowance of their own, and are noted as their file is closed. A timer writes any waiting note after a second.
- **Cost.** Two notes in place of one for a row whose file is opened for it.
- **Test.** `test_many_files_or_rows_do_not_hold_up_the_note_of_a_row`, `test_the_last_of_many_quick_appends_is_noted_with_no_further_call`.
