# A purged lock file admitted two writers to an entry
- **Found by:** an independent model tester, by reading.
- **How it showed:** Each writer removed the other's saves.
- **Cause:** A writer never looked whether the lock that it held still had its name.
- **Fix:** It looks before each save, and otherwise goes on in a new entry. Also, a reader calls a file damaged only if it is so twice running, since its owner may be removing the entry.
- **Cost:** That save writes all its parts again.
- **Test:** `tests/checkpoints/test_saving.py::test_a_writer_whose_lock_was_purged_leaves_the_entry_to_its_next_holder`
