# A run waited for its store unseen, and could not be cancelled
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** With a full store or an expired token it was "running" for ever, and `cancel` failed for lack of space.
- **Cause:** Its errors could go only to that store. A cancel had to write a file with bytes in it.
- **Fix:** The driver and the nodes put the error into the run's row, and a look also goes by the heartbeat's age. An empty file, which takes no room, marks a full store or a cancel. A cancel that finds no driver tells the nodes, which then end the minder.
- **Not done:** No command gives a run a new token. With no inode left, a cancel still fails.
- **Cost:** A cancel on a full store does not record who gave it.
- **Test:** `tests/sharing/test_ends_of_runs.py::test_a_run_says_that_its_store_is_full_and_can_be_cancelled`, `test_a_run_that_its_store_refuses_says_so_and_can_be_cancelled`
