# The seventeenth unfinished job deleted the first one's saves
- **Found by:** an independent model tester, at b040fc4 (`k18_seventeenth_job_deletes_the_first`).
- **How it showed:** Of 20 jobs with saves, 5 resumed nothing.
- **Cause:** Unfinished entries were pruned by rank alone.
- **Fix:** One beyond the newest 16 goes only when it has not been saved to for 14 days.
- **Cost:** Disk space, in a folder with many failed jobs.
- **Test:** `tests/checkpoints/test_saving.py::test_no_recent_unfinished_job_is_removed_for_its_rank`
