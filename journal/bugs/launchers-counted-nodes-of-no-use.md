# `--adapt` counted nodes of no use, and Ray's were not replaced

Found by the project's own review, after an independent model tester had shown the like for Dask at 90993cce.

A node that answered but could not serve the waiting job filled a place under MAX, so no other was asked for. Under `from_ray`, a job that lost all nodes failed beside sound machines.

**Cause.** Each launcher had its own idea of demand, and Ray's looked only once.

**Fix.** A call tells which nodes cannot serve it. `_core/demand` says for all three what could begin and what counts as supply, and Dask and Ray share one loop, `_launch/growth`. An `imap` whose loop is behind therefore no longer makes Dask grow. Closing either cluster now cancels its jobs first, and leaves alone a Ray that was shut down and started again.

**Cost.** Where every machine is unfit, `--adapt` replaces a node each 30 s while the job waits. While items wait, treefold takes Ray's machines as they come free.

**Tests.** `test_a_node_that_cannot_serve_the_waiting_call_gets_a_successor_and_then_makes_room`, `test_the_head_knows_which_nodes_cannot_serve_a_call`, `test_a_job_finishes_on_ray_after_losing_all_nodes`.
