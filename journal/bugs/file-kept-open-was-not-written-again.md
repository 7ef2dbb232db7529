# A file that workers kept open lost the saved items' writes
- **Found by:** an independent model tester (`zeroed_volume_that_workers_keep_open`, `cleared_files_that_workers_keep_open`).
- **How it showed:** The script zeroed a volume, or removed the workers' files. After a restart 64 of 96 items' writes were there.
- **Cause:** A file that stays open has no final state, so it always counted as unchanged.
- **Fix:** The call starts afresh if the script has changed it since the save, or has read it before a later round replaced it. Files that items append to [go by their size](table-lost-the-saved-items-rows.md). Logs and lock files are spared. A volume that items open only for writing had passed for a log too, and no longer does.
- **Cost:** A script that updates such a file at each start never resumes that call.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_volume_that_items_fill_ends_with_all_traces`, `tests/checkpoints/test_own_writes.py::test_a_table_that_items_append_to_ends_with_all_rows`
