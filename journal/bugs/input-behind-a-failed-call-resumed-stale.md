# An input was taken for an output after a call that had failed to replace it
- **Found by:** an independent model tester (`input_behind_a_failed_call_resumes_stale`).
- **How it showed:** 8 for 16, after a `rename` across disks or an `rmdir` of a file.
- **Cause:** The tracer saw a call only before it was made, and guessed whether it would fail.
- **Fix:** It also stops as a call that makes, empties or removes something returns, and goes by the outcome. The guesses are gone.
- **Cost:** A second stop for each such call.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`
