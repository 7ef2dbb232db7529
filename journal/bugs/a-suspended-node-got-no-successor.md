# A suspended node got no successor

Found by an independent model tester at 90993cce.

Slurm suspended the only node of `--adapt 0:4`, and the job waited until its timeout beside three free machines.

**Cause.** Every state but RUNNING counted as a node to come.

**Fix.** A job that is suspended, stopped or held, or whose node has been silent for 30 s, does not count. At most MAX are excused, or a site that holds every job would be flooded.

**Cost.** If they resume, more than MAX nodes run until some are idle.

**Test.** `test_a_node_that_is_suspended_or_silent_gets_a_successor` and `test_a_site_that_holds_every_job_is_not_flooded`.
