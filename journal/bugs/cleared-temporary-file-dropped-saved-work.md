# A cleared temporary file dropped saved work
- **Found by:** an independent model tester (`cleared_scratch_that_workers_keep_open_never_resumes`).
- **How it showed:** Each worker kept a `NamedTemporaryFile` in a folder that the script cleared. No restart resumed.
- **Cause:** It was taken for [results in a file that stays open](file-kept-open-was-not-written-again.md).
- **Fix:** None that held. To spare a removed file with `tempfile`'s default name also spared results in `tmp_PID.csv`, which gave 0 rows of 48, and a script that listed the folder failed at every restart. An independent model tester found both, and it was taken out.
- **Cost:** Such a call starts afresh, which is a known bug.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_cleared_file_that_stays_open_is_written_again_whatever_its_name`
