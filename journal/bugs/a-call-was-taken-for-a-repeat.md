# A longer or interrupted call was taken for a repeat, and deleted the earlier one's work
- **Found by:** an independent model tester, at b040fc4 (`longer_call_deletes_the_shorter`, `interrupt_in_last_save_loses_all`).
- **How it showed:** `range(256)` after `range(128)` in one process resumed nothing. Nor did a call after Ctrl-C in the last save.
- **Cause:** Any matching entry that the process had saved whole counted as a call that it had finished, and was removed.
- **Fix:** A call is finished when its caller has the result, and a repeat has the same items. It removes nothing.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_losses.py::test_only_a_call_with_the_same_items_is_a_repeat`, `tests/checkpoints/test_losses.py::test_a_call_is_finished_only_when_its_caller_has_the_result`
