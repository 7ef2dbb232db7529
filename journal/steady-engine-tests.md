# The engine's tests that failed only now and then

**Problem.** A test of streams failed on another machine, one of attempts failed once here, and others failed under load. [The other lanes](steady-tests.md) have their own page.

**Method.** pytest's hook for passing asserts logged how near each comparison came to its limit. Eight to ten tests ran at once on six cores, while the machine's 32 had a load of 70 to 140.

## All tests had one share of the cores

With `sched_autogroup_enabled`, Linux shares cores among sessions, and only then among their processes. Each node and each zygote has a session, but all of pytest's processes, in all lanes, had one between them.
So the process that strikes a fault, or that is the caller, got a small fraction of what a node beside it got. Separate cores did not help, since a session's weight is divided among all the cores that it uses.

| 30 ms of work and a subprocess, three runs of 30 | Median, ms | Worst, ms |
|---|---|---|
| In the shared session | 204, 280, 370 | 525, 729, 897 |
| In its own | 73, 61, 78 | 151, 87, 111 |

In CI each of xdist's processes now calls `setsid`. Then all 148 cases of each fault in each phase passed at a load of 120, and the slowest strike took 0.4 s of the 1.7 s that its phase had left.

## Causes

| Test | Cause | Change |
|---|---|---|
| A silent node is left out of later jobs | **A bug.** A node that stopped between its connection and its first answer sat each job out after 1 s. No job lasted the 1.5 s that it takes to suspect one, so all later jobs paid that second. | A link is silent once it has answered no job for 10 s. The test has both orders. |
| A job on nodes that live shorter than it | **A bug** in [early delivery](churn.md#what-each-further-rule-gains), which showed when slow starts shortened the lives | A case in the simulator |
| A wait is no cost | It compared each node's wait with 1 s, and a node that began late waited less. | The stream is held back until all wait. The wait must exceed the rest's travel, and fit in the call beside the costs. |
| A relay fails while items wait | It had not failed, but used up to 8.1 MB of the 10 before which every node must have begun. The caller's link was throttled, and we infer that each of a worker's round trips waited in its queue of 256 KB: the bytes were about the same at 4, 8 and 20 Mbit/s. | The driver lets the stream trickle, and stops it at 9 MB. They now use up to 3.2. |
| All nodes restart in a whole round | They were killed in turn, and the last had time to map everything and send it. | They are killed together. |
| Nodes that keep restarting | A life of 2 s included Python's start, so the nodes never joined. | It begins when the node listens. |
| A restart of `up --adapt` keeps the nodes | The test's nodes left after 4 s without a head, and the head took longer to start. | They wait 600 s. |
| A bad frame ends its own connection | It required that a driver is sent nothing, but since `persist` a node greets each with an empty `Holds`. We first took that for `Busy`, which a late loop sends to all. | It decodes the answer, and allows only those two. |
| Waiting jobs fail with the first | It gave them 20 s. Failing all 400 takes 0.75 s of the processor, and took 8 s in a session of its own. | None but the session. It can still fail on an overloaded machine. |
| A thousand jobs | They take 80 s on idle cores, and passed their 300 s at a load of over 100. | None but the session |

## A repeat that found an earlier worker alive

The traceback of that one failure is lost, so its cause is not proved. We ran the job with a stall allowance of 4 s, and paused its nodes, zygotes and workers at random.

| Longest pause | Runs | Failed |
|---|---|---|
| 0 to 0.9 s | 40 | 0 |
| 2.5 s | 8 | 4, each with a node that was taken for silent |

The promise holds only while both nodes answer, so those four were right. In each, a finished item was mapped again while its first worker lived on.
The other possible cause is an id that was used again: at 700 new processes a second, about 1 in 1,000 if the repeat begins within 50 ms.
Our other guesses were wrong, by reading. The zygote reports an exit only after it has reaped the worker and its orphans, this job has no tracer, and a probe needs both nodes to be failing.

The test now suspects no node, and tells processes apart by their start times. A failure shows every call.

## Items that outgrow a node

With three tests at once on eight cores, a 5 GB item took its node past 1,000 MB in 3 of 50 runs, and a leak past 600 MB in 1 of 50. We suspected the gauge, whose samples are not atomic, but a trace of the node's own measurements showed that the peaks were real.
A worker fills huge pages at up to 20 GB/s here, so the headroom lasts about 4 ms, and the node often waited 4 to 8 ms for a core. The manual has [that limit](../docs/memory.md#when-memory-is-short), and the tests did not allow for it.

| The 5 GB item, in four or five runs at once | Past the limit | Highest, MB |
|---|---|---|
| As it was, with the trace | 21 of 95 | 1,756 |
| The node's loop asks the kernel for time slices of 0.1 ms. Not kept. | 6 of 32 | 1,391 |
| **The item waits while the node's measurement is overdue** | 0 of 36 | 986 |

The last is a change of the tests only. The node still chooses when to measure, and the item grows at full speed until then: a node that measured every 25 ms failed 5 of 6 runs.
At first the item waited however late the node was, which let a node pass whose loop slept 0.1 s in each tick. Beyond 30 ms it now waits only while a thread of the node is runnable. So the tests still miss shorter sleeps, and a loop that computes for too long.
