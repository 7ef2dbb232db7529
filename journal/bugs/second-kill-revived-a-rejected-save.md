# A third run resumed a save that the second had rejected
- **Found by:** an independent model tester (`second_kill_revives_a_rejected_save`).
- **How it showed:** The script cleared its outputs and was killed twice. It ended with 64 of 96 rows.
- **Cause:** Only the second run had seen the removals, and it kept no record of its verdict.
- **Fix:** The entry notes every output that had to be written again. It is used only once all of them are as it left them. A run may also end before it comes to the call, so to remove an empty folder counts as removing the outputs that were in it.
- **Cost:** A round is redone if a program empties its folder and the script then removes that. A run that removes files by name and ends before the call still leaves no trace, and only a listing or a read is then refused.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_save_whose_outputs_the_script_has_removed_stays_unused`, `tests/checkpoints/test_own_writes.py::test_outputs_that_a_run_has_cleared_before_its_call_are_written_again`
