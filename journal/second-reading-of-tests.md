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

## After the search for short races

Another model read the tests that changed for short races, in [faults](short-races-faults.md), [nodes](short-races-nodes.md), [stores](short-races-stores.md), [answers](short-races-answers.md) and [users' code](short-races-usercode.md), and those of submitted runs.

One check was restored. A script that globs a file and then removes it had left the cases of stopped restarts when its message changed. That a failed restart keeps its saves is a documented change of the product, so its assertion was rightly reversed.

These are looser. The old forms failed by chance, and most had met a real limit of the product.

| Test | What it no longer sees |
|---|---|
| A job ends on nodes that live shorter than it | Under lag, that job may not end. It is a [known issue](../docs/known-issues.md). |
| A file that the open makes; an output folder that another has made | Workers that make or empty one file together can lose the resume. That is listed too. |
| Survivors share a killed node's items | One survivor may take them all if none has timed an item. |
| The model crosses a laptop's link once | A relay that is wrongly judged slow, which costs bytes |
| PyTables, h5py and a rename in C, at an import | With two workers, HDF5's own error may come first, or the other worker's file may still be there. |
| An unfinished call misses its markers | A restart while the killed script's job still runs |
| Progress is the whole call's | `items` is 0 while a slow checkpoint folder is waited for. |
| A node is lost with values that the caller has no room for | How far ahead nodes map by default. Its limit on bytes is unchanged. |
| A program that opens its file late | Which of two refusals comes. It now requires the path, and still checks the rows. |
| Values, costs, the contract, the demo and the manual | A node that is silent for 1.5 to 15 s |

The rest are as strict. The checkpoint tests' gate was narrowed and put back, so its users are unchanged. These bugs were planted:

| Bug | Result |
|---|---|
| Neither the store nor the nodes fence an earlier attempt | With the driver paused and woken, the soak's script wrote the turns `1 1 2 2 1 2 1 2 …`, and its check found two drivers. With the fences it found one. The whole soak was not run so. |
| A restart cuts appended bytes without comparing their digest | The case of another's bytes of the same size fails. |
| A program may destroy an earlier call's rows | Its test fails. |
| The first value does not fix the processor | The simulator found wrong bits in 1 of 51 seeds. |
| A thread asks for an ended job; the wait for nodes' kinds ignores lag | Each one's new test fails. |

## After the last clocks, and restarts that take their files back

Another model read the tests that [lost their clocks](clocks-in-tests.md), those of [restarts](submitted-runs.md), and the changes to the simulator and the soak.

One new test, of a library's memo in a live value, imported `toolz` with no skip. CI would have failed, since it first runs each test with only the `test` extra. It now skips there, and runs with the libraries.

| Changed | Verdict |
|---|---|
| Six timeouts that wait for an event | As strict. The product's own deadline still passes, and the errors' words are still checked. |
| Restarts that must be stopped: five scripts that read their own files, and two that find a folder | The promise changed: a restart no longer sees what it has yet to make. Six now have another change the file, and are still stopped. A new test has the old forms, and requires the first attempt's output. |
| The simulator asks for no wait's owner in the decision that gives `WoundDown` | The checker was wrong. That command ends the job in the same step, as `Fail` does. |
| The planted trust in heartbeats | It also turns off the new search for a bad link, and must still be found. |
| Eight scripts of known bugs | All seven seeds are now ordinary tests, and so are the three restarts' cases. |
| A long item begins early | The limits are unchanged. The item grows only on a slow machine. |
| An outage on every node | Looser on a slow machine, where it ends after 30 s with fewer than 15 failures. A job is promised only a minute's wait. |
| A wait is no cost | Looser: a cost of over 1 s passes on three nodes of four, and the second call has `costs=`. But each node's wait and costs must now fit in the call. It still fails if whole reads get waves, which was planted. |
