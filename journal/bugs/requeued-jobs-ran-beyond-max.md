# Requeued Slurm jobs ran beyond MAX

An independent model tester saw it once: with `--sbatch=--requeue`, two requeued jobs and their two successors all ran, for a MAX of 2.

- **Cause.** A job that is completing gets a successor. When it came back to the queue, nothing was withdrawn while a call ran.
- **Fix.** Queued jobs beyond MAX are withdrawn at every look. It was tried on the decisions alone, and not on a real requeue.
- **Cost.** None known. If both have started before the next look, both stay until they are idle.
- **Test.** `test_a_job_that_is_requeued_after_its_successor_has_started_is_withdrawn`.
