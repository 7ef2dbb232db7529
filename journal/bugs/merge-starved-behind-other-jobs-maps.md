# A last merge starved behind another job's maps
- **Found by:** an independent model tester, at b040fc4 (`last_merge_starves_behind_other_job`).
- **How it showed:** a job of priority 5 timed out with all its items mapped, beside one of priority 0.
- **Cause:** only a map that lacked memory made others wait.
- **Fix:** while a job with nothing running cannot start a merge, no job of the same or a lower priority starts a map.
- **Cost:** cores idle until that merge fits.
- **Test:** `tests/core/test_no_starving.py::test_a_merge_that_lacks_memory_holds_back_other_jobs_maps`
