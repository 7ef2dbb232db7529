# A streamed tar file was lost with its worker
- **Found by:** an independent model tester (`streamed_tar_is_lost`).
- **How it showed:** 14 members were gone after a kill or a speculation, with no error.
- **Cause:** With a mode such as `"w|gz"`, `tarfile` uses `os.open`, and the search for buffers began only at Python's files.
- **Fix:** It also begins at `tarfile`'s stream.
- **Cost:** As for any known buffer, a kill fails the job and a checkpoint saves nothing.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_job_fails_if_a_finished_items_output_went_with_its_worker`, `streamed tar`
