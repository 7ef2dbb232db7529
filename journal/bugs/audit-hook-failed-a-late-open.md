# A `__del__` in the interpreter's last clean-up could not open its file
- **Found by:** an independent model tester.
- **How it showed:** The object's rows were never written, and nothing was printed.
- **Cause:** The hook that notes a script's own writes ran after its module's globals had gone, and its `TypeError` failed the `open`.
- **Fix:** It does nothing once the interpreter is finalizing.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_finalizer_in_the_last_clean_up_can_write`
