# A backup of a mapped model ended the job
- **Found by:** an independent model tester (`backup_of_the_model_ends_the_job`).
- **How it showed:** `InputChanged` after `cp -al` or `chmod`.
- **Cause:** Those move a file's ctime, which counted as a change. It cannot be ignored, since a write may put the mtime back.
- **Fix:** The caller digests a mapped file, and again if only its ctime has moved. A new worker is then given the new stamp.
- **Cost:** A process reads each version of a mapped file once: up to 256 MiB as a call starts, and the rest at 50 MB a second while it runs. A backup that comes before that is done still ends the job.
- **Not done:** Taking a new link count or mode for the reason would hide a write that comes with the backup and puts the mtime back. inotify sees no other machine's writes, and none through a map.
- **Test:** `tests/usercode/test_memory_maps.py::test_a_backup_during_the_job_is_no_change_and_hides_none`
