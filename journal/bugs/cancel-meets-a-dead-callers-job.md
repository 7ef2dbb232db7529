# `cancel NAME` was refused because of a killed script's job
- **Found by:** an independent model tester (`cancel_meets_a_dead_callers_job`).
- **How it showed:** After a requeue, "2 jobs are named 'line 7'".
- **Cause:** Nodes keep a silent caller's job, and did not tell it from the others.
- **Fix:** A node says whether a job's caller is silent. `status` shows that, and a name means such a job only if no other has it.
- **Cost:** None known.
- **Test:** `tests/sharing/test_steering.py::test_a_name_means_the_job_whose_caller_is_there`
