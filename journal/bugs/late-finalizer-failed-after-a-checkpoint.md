# A finalizer could not open a file after a call with a checkpoint
- **Found by:** an independent model tester (`late_finalizer_cannot_write_after_a_checkpoint`).
- **How it showed:** A `__del__` in the interpreter's last clean-up wrote nothing.
- **Cause:** The audit hook that follows outputs used its module's globals, which had gone, and its error failed the `open`.
- **Fix:** The hook does nothing by then.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_finalizer_in_the_last_clean_up_can_write`
