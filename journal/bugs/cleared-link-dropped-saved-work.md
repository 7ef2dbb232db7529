# A link in a cleared run folder dropped saved work
- **Found by:** an independent model tester (`link_in_a_cleared_run_folder_never_resumes`).
- **How it showed:** Workers wrote through a link in their run folders, which the script cleared. The outputs were intact, but no restart resumed.
- **Cause:** A link that was gone counted as [leading elsewhere](outputs-stayed-behind-an-old-link.md).
- **Fix:** One that is gone with its folder does not count.
- **Cost:** A run folder that is itself reached through a link still starts afresh.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
