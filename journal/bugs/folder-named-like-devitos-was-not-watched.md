# A folder whose name began with `devito-` was not watched, and a listing had no types
- **Found by:** an independent model tester (`input_in_a_devito_folder_resumes_stale`, `unwatched_facts_resume_stale`).
- **How it showed:** 8 for 800 after a change in `$TMPDIR/devito-rtm`. A resume also missed that a listed file had become a folder.
- **Cause:** The prefix stood for Devito's two caches, for the guard of imports too. A listing's digest had only names.
- **Fix:** Both name those two caches. The digest says which entries are folders.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_folder_that_is_named_like_devitos_caches`, `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`
