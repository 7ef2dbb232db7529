# A resumed script read the lines that later rounds had appended
- **Found by:** an independent model tester.
- **How it showed:** Each round appended to a file for each shot, and the script read the last line. After a kill it got [8, 8, 8] for [0, 4, 8].
- **Cause:** A log that had grown counted as unchanged, even if the script read it.
- **Fix:** Growth is a change if the script has read the file, or if it is one item's own and an earlier call of this run has written it.
- **Cost:** Such rounds are redone at each restart.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
