# A module's top level could not create `SharedMemory`
- **Found by:** an independent model tester (`import_may_not_remove_its_own_file`).
- **How it showed:** `JobError`: the import "would change /dev/shm/psm_...".
- **Cause:** Python's guard had not seen `shm_open` make the file, and refused to set its size.
- **Fix:** An empty file has nothing to lose, so its size may be set.
- **Cost:** None known.
- **Test:** the row `shared memory` of `tests/usercode/test_imports_and_files.py::test_what_the_callers_import_has_done_is_skipped`
