# A checkpoint resumed after a file in `/dev/shm` had been changed through a map

- **Found by:** an independent model tester (`model_edited_in_shared_memory_resumes_stale`).
- **How it showed:** 368 for 400.
- **Cause:** On tmpfs a write through a map need not move the times, which were the only evidence.
- **Fix:** The tracer marks each such file that is read, and a resume compares its digest even if the times agree.
- **Cost:** Such a file is read at each resume. The job starts afresh if it was killed before a node had taken the digest.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_file_in_memory_that_is_changed_through_a_map`
