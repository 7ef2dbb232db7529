# A checkpoint missed a folder's mtime, extended attributes and the script's own text
- **Found by:** an independent model tester (`unwatched_facts_resume_stale`).
- **How it showed:** A job whose `fn` went by one of these resumed with the old values after it had changed.
- **Cause:** A folder's state has no time, the tracer does not stop at `getxattr`, and a read of the script is taken for a traceback's.
- **Fix:** A watched worker tells its tracer when the user's own code takes one. For libraries that would stop most resumes: imports take folders' times, and `shutil` copies attributes.
- **Cost:** A Python call for each `st_mtime` in a watched worker.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`, `tests/checkpoints/test_evidence.py::test_extended_attributes_are_inputs`
