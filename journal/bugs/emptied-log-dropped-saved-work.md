# A log or status file that the script resets dropped all saves
- **Found by:** an independent model tester.
- **How it showed:** A script that emptied `run.log` or wrote a status at its start never resumed, if its items wrote that file too.
- **Cause:** Every output that the script had overwritten had to be written again.
- **Fix:** A file that several saved tasks have overwritten or appended to does not count while the call is unfinished. If the script reads a log that has lost lines, that is refused, and the next run writes them.
- **Cost:** Such a log lacks the saved items' lines.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_shared_file_that_the_script_empties_drops_no_saves`
