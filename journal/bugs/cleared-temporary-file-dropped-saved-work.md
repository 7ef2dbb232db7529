# A cleared temporary file dropped saved work
- **Found by:** an independent model tester (`cleared_scratch_that_workers_keep_open_never_resumes`).
- **How it showed:** Each worker kept a `NamedTemporaryFile` in a folder that the script cleared. No restart resumed.
- **Cause:** It was taken for [results in a file that stays open](file-kept-open-was-not-written-again.md).
- **Fix:** A removed file with `tempfile`'s default name is spared. A listing that lacks it is refused, as for any lost output.
- **Cost:** A work file with another name still starts afresh, which is a known bug.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_cleared_file_that_stays_open_is_written_again_unless_tempfile_named_it`
