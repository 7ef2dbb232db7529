# Dask's lost nodes were not replaced

Found by an independent model tester at 90993cce.

Jobs under `from_dask` raised `NoNodesLeft` beside sound Dask workers: after a worker was killed under `workers=`, or restarted at its old address, after the client reconnected to its scheduler, and after a machine froze.

**Cause.** A worker that had once been tried was never tried again. The growth ended for good if it looked during a reconnection. And silent nodes' cores counted against the demand.

**Fix.** `DaskNodes` keeps only the machines whose nodes may be alive. A node that does not answer is looked up on its worker, and its threads are released once it has gone. While cores are wanted, all other workers are tried. Only nodes that answer and can serve the jobs count as supply.

**Rejected.** Letting a node outlast its cancelled task: Dask would give its threads to other tasks, and a dead caller's node would need another lifeline.

**Cost.** A worker that cannot start a node is tried every few seconds while items wait. A reconnection still stops every node, so unsaved work is done again.

**Test.** `test_a_job_finishes_on_dask_after_losing_its_only_node`.
