# Stand-ins were resumed after their cause had been repaired
- **Found by:** an independent model tester (`missing_output_folder_resumes_stale`, `regained_rights_resume_stale`).
- **How it showed:** 6 for 8, after the missing output folder was made, or the node's account had joined the files' group.
- **Cause:** A failed write left no evidence, and rights were compared only with a digest.
- **Fix:** A write that fails for its folder is a look at that. Where a read or write is denied, the nodes' rights must be the same.
- **Cost:** One more `access` for each file that is read.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`, `tests/checkpoints/test_evidence.py::test_items_that_failed_for_want_of_rights_are_mapped_again_with_them`
