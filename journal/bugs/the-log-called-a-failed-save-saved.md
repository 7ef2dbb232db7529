# On a signal, the log said that a failed save had succeeded
- **Found by:** an independent model tester, at b040fc4 (`signal_says_saved_when_it_is_not`).
- **How it showed:** It said "saved all that it had begun" with 8 of 100 items saved.
- **Cause:** One event stood for success, a failed save and a failed job.
- **Fix:** The wait gives its outcome.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_losses.py::test_a_save_that_fails_is_not_called_saved`
