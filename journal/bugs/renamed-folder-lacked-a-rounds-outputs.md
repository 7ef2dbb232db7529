# A restart replaced a round's folder with one that lacked its outputs
- **Found by:** an independent model tester (`renamed_folder_loses_a_rounds_outputs`).
- **How it showed:** The script renamed `out` to `round0`. After a restart that had 0 of 48 files.
- **Cause:** Only the renamed path itself was looked up among the outputs.
- **Fix:** To rename a folder counts as reading the outputs beneath it.
- **Cost:** Such rounds are redone at each restart.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
