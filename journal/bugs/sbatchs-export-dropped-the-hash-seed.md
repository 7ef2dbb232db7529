# `--sbatch --export` dropped the hash seed
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Two attempts ordered a set differently, and the run was stopped.
- **Cause:** The seed and the thread counts were only in sbatch's environment.
- **Fix:** The job's command sets those that are missing.
- **Cost:** None.
- **Test:** `tests/launch/test_runs_under_slurm.py`
