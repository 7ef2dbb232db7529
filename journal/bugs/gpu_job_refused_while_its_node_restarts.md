# A job was refused while its only node with a GPU restarted
- **Found by:** the simulator (K13).
- **How it showed:** `EnvironmentMismatch`, saying that the nodes have no GPU.
- **Cause:** The caller forgot a node as soon as it had gone.
- **Fix:** It remembers such nodes for a minute. If only they had the GPUs, the job waits as it would had they died after it began.
- **Cost:** If none comes back, the error is `NoNodesLeft` and takes a minute. A `Cluster` that never saw the node still refuses at once.
- **Test:** `tests/nodes/test_gpus.py::test_a_job_waits_for_the_only_node_that_suits_it_while_that_restarts`
