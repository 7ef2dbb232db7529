# A verdict waited for a lost node that could not have run the job
- **Found by:** an independent model tester (`verdict_waits_for_a_node_that_could_not_run_the_job`).
- **How it showed:** A call with one missing file stood for a minute after a node that was too small had been stopped.
- **Cause:** [The wait for a restart](restart-let-a-sick-node-replace-good-items.md) left out unfit nodes that went during the call, but not those that had gone before it.
- **Fix:** It leaves out those too, by their memory and GPUs.
- **Cost:** None.
- **Test:** `tests/nodes/test_gpus.py::test_a_verdict_does_not_wait_for_a_lost_node_that_could_not_run_the_job`
