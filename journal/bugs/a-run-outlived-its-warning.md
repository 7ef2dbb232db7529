# A run that outlived Slurm's warning was not requeued
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** With a handler for SIGUSR1 the script went on into the time limit.
- **Cause:** The job requeued itself only once the script had ended.
- **Fix:** A thread requeues it 91 s after the warning in any case.
- **Cost:** A warning that is sent only to dump stacks also requeues the job.
- **Test:** Only the tester's script, since it takes 100 s.
