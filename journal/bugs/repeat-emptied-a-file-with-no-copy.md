# A repeat emptied a file of which it had no copy
- **Found by:** reading the code.
- **How it showed:** With a full `$TMPDIR`, a repeat that then failed left the file empty.
- **Cause:** The copy's error was passed over.
- **Fix:** The copy then goes to a hidden file beside it. If that fails too, so does the call that would empty the file. With only the second step, a tester's job with outputs larger than `$TMPDIR` timed out after one kill.
- **Cost:** A repeat needs room for a copy on one of the two disks, and a machine that is lost can leave the hidden one behind. `treefold.output` needs no copy.
- **Test:** `tests/faults/test_no_lease.py::test_a_repeat_that_cannot_keep_its_copy_does_not_empty_the_file`
