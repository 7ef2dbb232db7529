# What other items added hid that a table or volume had lost the saved items' part
- **Found by:** an independent model tester (`removed_table_is_read_short`, `volume_made_again_is_read_half_empty`, `later_rounds_rows_hide_a_cut_table`).
- **How it showed:** A batch file removed a table, started it again, or made a volume anew. After the restart the script read 32 of 48 rows, or none of an earlier round's, with no error.
- **Cause:** Any later write to an outdated output counted as a whole rewrite.
- **Fix:** An unfinished call's entry records that such a file was gone or held only zeros, and so do the entries of earlier calls that found it too short. Reading it then raises `InputChanged`, and the next run maps those calls again. To start afresh at once would drop the saves of jobs whose tables lie on a node's disk.
- **Cost:** Such a restart ends with that error. A volume's leading zeros are read as a call resumes. Two cases [stay open](../open-bugs.md), and so do two in which a right volume is refused.
- **Test:** `tests/checkpoints/test_own_writes.py::test_what_other_items_add_does_not_hide_a_loss`, `tests/checkpoints/test_own_writes.py::test_a_later_round_does_not_hide_that_a_table_has_lost_earlier_rounds`
