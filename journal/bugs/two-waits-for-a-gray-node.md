# A job waited twice for a node that loses large packets, and so did the next
- **Found by:** the short soak, in CI: `goes_on_without_the_lost` saw no job done in 9 s of `gray-in`. That record was lost, so the causes come from other runs of the same episode.
- **The episode:** One of four nodes is powered off at 0 s, another turns gray at 1.4 s, and both are mended at 10.7 s. At 3 to 4 s one caller starts two jobs whose priorities rightly take all four cores that are left. So the check usually hangs on the first of those.
- **Where its seconds went:** 1.5 s until a transfer timed out, 1.8 s more for the missing echo, and then 2 to 4 s of items. Healthy nodes behind the gray relay often had no inputs until the verdict.
- **Causes:**
  1. The echo was asked for only after the time-out.
  2. [Lag](slight-lag-doubled-the-wait-for-a-gray-node.md) excused a missing echo, even from a node that kept reporting.
  3. A caller forgot the verdict with the node's next small packet, so each new job waited again.
- **Fix:**
  1. Once none of a job's transfers has moved for 0.5 s, its nodes are asked for an echo, one at a time. A node that talks on without the padded orders stops being a relay. Its verdict still needs a time-out, or else 3 s, since its link may only be slow. Each search that finds nothing doubles the 0.5 s.
  2. After a time-out, a node that keeps reporting gets a fifth of the lag's excuse.
  3. New jobs begin without a node whose echo is missing, until it sends one or no job has asked for 10 s.

A job of 0.9 s on four nodes in the simulator, in seconds before and after:

| Each node's lag | 0 | 20 ms | 40 ms | 60 ms | 100 ms | 200 ms |
|---|---|---|---|---|---|---|
| `gray_in`, from the start | 4.2, 3.6 | 4.6, 3.6 | 5.0, 3.6 | 5.2, 3.6 | 5.2, 3.6 | 5.2, 4.2 |
| `gray_in`, from the map | 4.6, 4.0 | 4.6, 4.0 | 5.1, 4.0 | 15.4, 4.0 | 17.4, 4.0 | 34.5, 4.6 |
| `gray_out`, from the start | 3.9, 3.2 | 4.2, 3.5 | 4.7, 4.0 | 10.1, 5.0 | 12.1, 6.8 | 17.1, 11.8 |

On the test bed the verdict came 2.5 s after a job's start, where it had taken 3.4 s, and a later job of 0.4 s did not wait at all.

The short soak's margins, on four cores of a busy machine. The first row is from three runs of the episode before the fix and five after, four of those with a first draft of it, and the rest from one whole run with the fix:

| Promise | Limit | Measured |
|---|---|---|
| `goes_on_without_the_lost` | A job ends before the fault does | The first ended 0.5 to 4.3 s sooner before the fix, and 0.9 to 4.7 s with it. **That is still thin on few cores.** |
| `no_hang` | 150 s, and 60 with no fault | 11.7 s, and 7.8 |
| `refused_at_submit`, `timeout_bounds`, `cancel_stops` | 2 s | 0.62 s, 0.13 s and under 0.01 s |
| `progress_flows` | 3 updates a second | 5.1 |
| `ended_jobs_are_freed`, `nodes_come_back` | 10 s | Both also held at 0 s |
| `within_memory_by_kernel` | The node's memory | 85% |

Three more runs of the episode before the fix shared their cores with another soak, and ended no job at all. Those were not repeated with it.

- **Not chosen:** To spare a lone node that lacks the inputs, since others can take its items. They do so only after seconds. To test each node at most every 8 s, which missed a node that turned gray just after its test.
- **Open:** A node that loses what it sends is not heard, so lag still excuses it in full. Jobs that are already running each reach their own verdict, since each has its own lease. The simulator's caller does not remember verdicts.
- **Cost:** 16 KiB each way for each node that is tested, a few times in a job.
- **Tests:** `test_the_wait_for_an_echo_does_not_follow_that_for_a_transfer` and `test_no_node_waits_for_the_verdict_on_a_gray_relay` in `tests/core/test_verdicts.py`, and `tests/faults/test_sick_nodes.py::test_the_next_call_does_not_wait_for_a_gray_node_again`. A broken promise now prints the faults and calls of its time (`soak/story.py`).
