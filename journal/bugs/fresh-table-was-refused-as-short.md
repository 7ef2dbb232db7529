# A table that a later round had made anew was refused as short
- **Found by:** an independent model tester (`last_rounds_whole_table_is_refused`, `requeued_rounds_with_a_fresh_table_never_end`).
- **How it showed:** Each round removed its table with `rm`, and the script read only the last. After a kill in an earlier round the restart ended with `InputChanged`, and under a time limit the job never ended.
- **Cause:** [Our mark on a short table](other-items-writes-hid-a-loss.md) outlived the table's removal by another program.
- **Fix:** If this run has written the table, and a later call begins without it and makes it anew, the earlier calls' marks no longer count in this run.
- **Cost:** A table that a program moves aside and later joins to the new one is read short, as at b040fc4. A volume that is made anew between rounds [is still refused](../open-bugs.md), and so is a table after a second kill between those calls.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_short_table_may_be_read_once_a_later_round_has_made_it_anew`
