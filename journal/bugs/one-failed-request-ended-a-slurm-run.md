# One failed request ended a run under Slurm
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A run ended for good after 15 s of 503s as its job began, after one failed `scontrol show`, and after one failed `scontrol requeue`.
- **Cause:** The batch job tried each once, and took its launcher's status for the script's.
- **Fix:** It waits for its store for ten minutes and then requeues, repeats the requeue for two minutes, and tries the nodes' start eight times. A status counts only if the script has begun.
- **Cost:** Nodes that can never start hold three allocations for two minutes each before the run is stopped.
- **Test:** `tests/launch/test_runs_under_slurm.py`. The outage of the store has only the tester's script.
