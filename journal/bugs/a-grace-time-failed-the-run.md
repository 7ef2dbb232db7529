# Preemption with a grace time failed a run, and deleted its saves
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The script raised `NoNodesLeft` or `ClusterUnreachable`, and the run had failed with no save left.
- **Cause:** Slurm's first SIGTERM goes only to the job's steps, so the driver took the exit for the script's own. A first attempt that failed lost its saves.
- **Fix:** A process of an attempt that has lost its nodes tells the driver and kills itself, and the job is requeued. Only a cancel or status 0 removes saves.
- **Cost:** A failed run's saves take room until its folder is removed. A submitted script cannot catch the loss of all nodes.
- **Test:** `tests/launch/test_runs_under_slurm.py`, `tests/sharing/test_ends_of_runs.py::test_a_failed_run_keeps_its_saves`
