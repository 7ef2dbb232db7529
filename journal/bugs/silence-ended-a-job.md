# Silence ended a job

**Found by.** An independent model tester at 90993cce.

**How it showed.** A caller that was cut off for 190 s got `NoNodesLeft`, with both nodes alive. A job that waited at a head got it after 70 s. And one job's `NoNodesLeft` failed 85 queued jobs that a live node could run.

**Cause.** Three copies of the rule for giving up had three limits. A job with no member passed for one whose nodes all refuse. The queue took one job's loss for every job's.

**Fix.** One rule, `_core/hope.py`: only a minute of refusals ends a call. An address that neither accepts nor refuses is waited for, with a warning, and so is a head for two minutes after it refuses. The queue fails only if no node is left at all. The simulator no longer excuses the error for a node that lives. A queued job's `JobTimeout` now counts its items.

**Test.** `test_a_caller_waits_out_a_partition_of_any_length` and its neighbour, `test_a_job_waits_for_its_head_until_that_has_long_refused`, `test_waiting_jobs_outlive_one_that_has_lost_the_only_node_that_suits_it`.

**Cost.** A call with no `timeout` waits for ever for machines that were switched off.
