# Jobs of rising priority all started at once, and silenced the nodes
- **Found by:** an independent model tester, at b040fc4 (`rising_priorities_silence_the_nodes`).
- **How it showed:** 70 of 1,200 tiny jobs in 150 s, and nodes that answered nobody.
- **Cause:** only running jobs of at least the same priority counted against a caller's cap.
- **Fix:** higher priorities may pass the cap only up to twice it.
- **Cost:** a job of higher priority then waits for one to end.
- **Test:** `tests/core/test_no_starving.py::test_rising_priorities_start_at_most_twice_the_usual_number_of_jobs`
