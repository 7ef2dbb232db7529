# Many jobs' pages of items took a node over its memory
- **Found by:** an independent model tester, at b040fc4 (`pages_of_many_jobs_exceed_memory`).
- **How it showed:** 615 MB on a 500 MB node.
- **Cause:** admission counts two pages a job, and each job fetched up to 64 MB without asking the budget.
- **Fix:** any page beyond the next one needs free memory beside one task.
- **Cost:** on a full node, workers may wait for pages.
- **Test:** `tests/core/test_no_starving.py::test_pages_are_fetched_ahead_only_into_free_memory`
