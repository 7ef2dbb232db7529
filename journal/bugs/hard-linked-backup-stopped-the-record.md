# A backup by hard links stopped the record of outputs
- **Found by:** an independent model tester (`hard_linked_backup_of_the_folder`).
- **How it showed:** After `cp -al` of the checkpoint folder and a lost output, the script listed 23 of 24 files, or every run ended with `InputChanged`.
- **Cause:** Nothing was appended to an `outputs` file with two names, since the other could be any file of the user's.
- **Fix:** Such a file is replaced by a copy of its records, with the new ones.
- **Cost:** A line that another process adds at that moment can be lost.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_backup_by_hard_links_stops_no_record_of_outputs`
