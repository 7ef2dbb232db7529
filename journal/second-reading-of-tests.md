# A second reading of the replaced tests

**Problem.** Many tests were changed to bear a busy machine: those of [faults](steady-fault-tests.md), [repairs](steady-repair-tests.md) and [nodes](steady-node-tests.md). Such a change can lose a check unseen.

**Method.** A second reader, a model that wrote none of them, compared each with its old form. Verdicts are from reading, except where a bug was planted.

## Looser, and restored

| Test | What it had lost | Now |
|---|---|---|
| Nodes are replaced on a full cluster | It passed with an adapter that ignored the time a job has used. | Its limits are reached only after 5 s of use. That planted bug fails it. |
| Status names the slow item | With `scratch=True`, it no longer covered a job that looks for writes. | A second test has the default options, and checks no count. |
| Nodes hand over without their caller | Repeats before the caller's return | It counts all again, and suspects no node before the cut. It passed 4 of 4 runs with a node paused for 2 s before that. |

## Looser, and not restored

Each of these checks depended on the machine's speed.

| Tests | What would now pass |
|---|---|
| Those with `excuse_stalls` | A node that goes silent while it spins, as in compiled code that holds the GIL. `test_saturated_cores_and_links` has no excuse. |
| Folders that always have the long patience | A node that is silent for 1.5 to 30 s. The flood of jobs checked for that, and still checks its queue. |
| Errors in the driver, waiting jobs that fail with the first, and early mapping | The right outcome, reached slowly |
| Three paced tests of memory | An item that outgrows a node which waits for a core. The product [has that limit](steady-engine-tests.md#items-that-outgrow-a-node). |
| Races under `speculate=True` | A write by a loser whose local node went silent. The product [has that limit](../docs/failures.md#leases) too. |

## As strict

| Tests | Why |
|---|---|
| A driver that stalls | If the driver ignores its own pause, all six cases fail, with `excuse_stalls` and without. |
| A long item begins early | Its limits are the old ones, divided among nodes or workers. It fails if `costs=` is ignored. |
| Those with a brake, a gate or a held stream | They still assert that the fault came within its phase. |
| Short-lived nodes | A life is still shorter than the job, with the same cadence and limit. |
| Attempts | The counts are unchanged. |
| Live values, without `GAIN = 3` | The old test expected what gave wrong answers. Another now checks that such a change is refused. |
| CI's lanes | Every test is still in a lane, with its limits and seed. They only avoid the soak's [slow start under load](test-time.md). |
