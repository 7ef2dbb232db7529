# A look stopped a run under Slurm, or never saw its end
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A colleague's `status --run`, or the owner's after the job was renamed, stopped a sound run. On another login machine `wait` never returned.
- **Cause:** Each look asked for the looker's jobs of that name, on the submitter's host only, and wrote the end if there were none.
- **Fix:** The store has the job's number, uid and cluster. A look that finds no job shows the run as stopped, and writes nothing.
- **Not done:** Under `PrivateData=jobs`, only the owner's `wait` sees that Slurm has ended the job.
- **Cost:** One `scontrol show config` for each look.
- **Test:** `tests/launch/test_runs_under_slurm.py`
