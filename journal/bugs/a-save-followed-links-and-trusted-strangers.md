# A link or a stranger's entry in the folder made a job delete files, fail or hang
- **Found by:** an independent model tester, at b040fc4 (`linked_entry_deletes_users_files`, `strangers_entry_blocks_the_folder`, `outage_of_the_folder_ends_the_job`).
- **How it showed:** With a link in the place of its entry, a save emptied the link's target. A named pipe as an index hung every job. An unreadable entry, or a folder that refused access for 1.5 s, raised.
- **Cause:** Entries were used by path, every unwanted name was removed, and listings could raise.
- **Fix:** An entry is opened once without following links, and used through that descriptor. Only plain files are read, and only names of our pattern removed. Another user's entry is never claimed. What fails is skipped.
- **Cost:** An entry that is itself a link is ignored.
- **Test:** `tests/checkpoints/test_saving.py::test_a_save_follows_no_link_and_removes_only_its_own_names`, `tests/checkpoints/test_saving.py::test_a_strangers_entry_stops_nobody`, `tests/checkpoints/test_saving.py::test_an_outage_of_the_folder_costs_only_its_saves`
