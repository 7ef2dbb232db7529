# A job's digest left out things that travel, and held bytes that differ in each run
- **Found by:** an independent model tester, at b040fc4 (`edited_script_resumes`, `unchanged_job_never_resumes`).
- **How it showed:** An edit to a subclass, an annotation, a warning filter or a logger's level was resumed over. A generic class, aligned records or long doubles never resumed.
- **Cause:** The digest is a second walk. It skipped those, and took in padding and the random id in a `TypeVar`'s pickle.
- **Fix:** It has every class that is sent, annotations, the filters before an "error", and the order of a set of numbers. Subclasses, docstrings and levels count if the code names the way to read them. Padding is masked. It is still a walk of its own, and not the stream that is sent.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_changes.py::test_a_change_to_the_script`
