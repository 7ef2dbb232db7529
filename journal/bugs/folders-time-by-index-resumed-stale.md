# A checkpoint missed a folder's mtime that was taken by index
- **Found by:** an independent model tester.
- **How it showed:** `os.stat(folder)[8]` resumed with old values.
- **Cause:** Only `st_mtime` told the tracer which folder's time was taken.
- **Fix:** Indexing and unpacking do so too.
- **Cost:** None.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`
