# A large job starved behind a stream of later ones
- **Found by:** an independent model tester, at b040fc4 (`large_job_starves_behind_stream`).
- **How it showed:** over 100 later jobs of equal priority passed it in 60 s.
- **Cause:** a job could pass by what it declared, and kept the other out by what it was measured to need.
- **Fix:** both use the measured need.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_a_job_may_pass_a_waiting_one_only_if_its_tasks_leave_that_room`
