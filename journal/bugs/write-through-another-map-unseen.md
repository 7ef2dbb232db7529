# A mapped model changed during the job, unnoticed

- **Found by:** an independent model tester, at b040fc4 (`mapped_model_changes_unseen`).
- **How it showed:** Eight shots had the old model and eight the new, with no error.
- **Cause:** Linux moves a file's times only at the first write to a clean page of a map, and only files on a network were synced.
- **Fix:** The file is synced before its stamp is taken. One in memory, as on tmpfs, is hashed before and after.
- **Cost:** The first call waits for a new file to reach the disk. A map on tmpfs is read twice.
- **Test:** `tests/usercode/test_lost_changes.py::test_a_write_through_another_map_ends_the_job`
