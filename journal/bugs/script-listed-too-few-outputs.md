# A resumed script listed too few outputs
- **Found by:** an independent model tester (`script_lists_too_few_outputs`, `globbed_work_files_give_an_empty_pass`).
- **How it showed:** A script globbed one call's work files as the next call's items, and then removed them. After a restart the glob was empty, and the sum 0. Another found too few outputs after `rm -rf`.
- **Cause:** The script's listings were not watched.
- **Fix:** An output that a listing has found is written again if it is gone. The last listing before a removal by name, with no call between, is for clearing up, and does not count. A listing is refused if it lacks an output that went while its call was unfinished. To refuse for any missing output would fail scripts that clear up with `rm`, and empty stand-ins could be read by programs.
- **Cost:** Such rounds are redone at each restart. So are the first rounds of a script that lists its files to keep only the last few.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`, `tests/checkpoints/test_own_writes.py::test_a_script_never_lists_too_few_outputs`
