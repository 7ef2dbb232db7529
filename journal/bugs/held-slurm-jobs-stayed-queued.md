# Held Slurm jobs stayed in the queue after the last call

Found by an independent model tester at d15d7a2e.

- **Cause.** Only jobs that count towards MAX were withdrawn, and held ones had stopped counting.
- **Fix.** They are withdrawn at the same times, unless too few other jobs are left. Otherwise a site that holds every job would get a new one each second for MIN.
- **Cost.** None known.
- **Test.** `test_held_jobs_are_withdrawn_after_the_last_call_unless_others_would_replace_them`.
