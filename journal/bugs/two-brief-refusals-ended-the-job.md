# Two brief refusals, far apart, ended a job
- **Found by:** an independent model tester, at b040fc4 (`two_brief_refusals_end_the_job`).
- **How it showed:** "it cannot start a worker" after two shortages of 0.5 s that were 8 s apart.
- **Cause:** the 2 s ran from the job's first refusal ever.
- **Fix:** a task's success ends the spell, and a spill's success ends that of a full disk. A job that was halved keeps its fewer workers.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_a_success_ends_a_spell_of_refusals`
