# A restart died as it removed a resumed round's work folder
- **Found by:** an independent model tester (`rmtree_of_a_rounds_folder_fails_the_restart`).
- **How it showed:** `shutil.rmtree` raised `FileNotFoundError`, since the items that make the folder had not run again.
- **Cause:** Only a file was put back for its removal.
- **Fix:** A folder with skipped outputs is put back too.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
