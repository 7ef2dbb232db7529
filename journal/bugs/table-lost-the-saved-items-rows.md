# A table whose header the script wrote lost the saved items' rows
- **Found by:** an independent model tester (`header_then_rows`).
- **How it showed:** The script wrote a CSV's header and items appended rows. After a kill and a restart the file had 64 of 96 rows, with no error. So it was with a header from the shell, and with a file that workers kept open.
- **Cause:** Every file that several tasks append to was taken for a log, which is [no reason to drop saves](emptied-log-dropped-saved-work.md). A file that stayed open had no size on record.
- **Fix:** A call starts afresh if a file that its items append to is shorter than they left it, and the message gives the remedies. Its entry keeps that, since a later run's rows make the file long again. A log is spared, or a requeued job would never finish. Nothing in the writes tells the two apart, so a log is known by its name or by `logging`, and the call says that it lacks lines.
- **Cost:** A log with another name that each run empties makes each run start afresh, until it is renamed. Results in a file that is named like a log count as a log. Of a file that stays open only the size after each worker's first task is known, so a cut is missed if another job has filled it again.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_table_that_items_append_to_ends_with_all_rows`, `tests/checkpoints/test_own_writes.py::test_a_save_whose_rows_were_lost_is_not_used_after_a_second_restart`, `tests/checkpoints/test_own_writes.py::test_a_log_that_each_run_empties_drops_no_saves`
