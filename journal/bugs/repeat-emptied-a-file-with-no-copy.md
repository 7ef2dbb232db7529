# A repeat emptied a file of which it had no copy
- **Found by:** reading the code.
- **How it showed:** With a full `$TMPDIR`, a repeat that then failed left the file empty.
- **Cause:** The copy's error was passed over.
- **Fix:** The call that would empty the file fails with that error.
- **Cost:** A repeat over a file that is too large for the node's `$TMPDIR` fails there. `treefold.output` needs no copy.
- **Test:** `tests/faults/test_no_lease.py::test_a_repeat_that_cannot_keep_its_copy_does_not_empty_the_file`
