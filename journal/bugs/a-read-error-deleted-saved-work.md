# Saved work that could not be read for a while was deleted
- **Found by:** an independent model tester, at b040fc4 (`read_error_deletes_another_jobs_work`).
- **How it showed:** While one job's indexes gave read errors, another job removed its entry.
- **Cause:** Any `OSError` counted as damage, and an entry with no readable index as litter.
- **Fix:** Litter is an entry with no index at all. A job that cannot read part of its entry goes on in a new one.
- **Cost:** An entry whose every index is damaged stays until the user removes it.
- **Test:** `tests/checkpoints/test_saving.py::test_what_cannot_be_read_now_is_there_later`
