# A drain was decided only once

Found by an independent model tester at 90993cce.

After one `scancel` had timed out, idle nodes of `--adapt` stayed until their time limit, and no longer counted towards MAX.

**Cause.** A node was recorded as given up before it had been told, and no later look named it again.

**Fix.** What to drain is worked out at each look, from what the nodes say. A node that is drained for being idle stays if it has got work since that look, or it could wait for an heir that is queued behind it. A job's silence counts from when it is first seen to run: one that started as Slurm came back from an outage had been cancelled at once.

**Cost.** None known.

**Test.** `tests/core/test_adapting.py`, whose batch system now has failing commands, suspensions and changing quotas, and `test_a_node_that_was_taken_for_idle_stays_if_it_has_got_work`.
