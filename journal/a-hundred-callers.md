# A hundred callers

## Aims

With 100 callers, two environments and a few very busy users, workers are 95% busy, and the slowest 1% of calls take at most twice an equal share, also when a node dies at the peak.
An equal share is by person. The load is `python -m benchmarks.crowd --users 100 --busy-users 4 --environments 2 --faults kill`: 16 nodes of 8 workers, and four people with five scripts each that never pause.

**Neither aim has been shown on real processes at that size.** The last run of that size, below, missed both, and came before the last three changes. What followed was run in the simulator and at a quarter of the size.

## Crowded nodes starved the middling calls

A share is 1.5 cores, so a caller has one node, which a hash picks. In 40 s of that load in the simulator, the calls that *ended* looked fine: the slowest 1% took 1.5 to 1.9.
But about thirty that had not ended were going at less than half of their share, the worst at a twenty-fifth. A short benchmark hides this, since they catch up when the load stops.

Four seeds each, two with a killed node. "Worst" includes unfinished calls, at their pace so far. Each row adds to the one above it.

| 100 callers, 16 nodes | Slowest 1% | Worst | Nodes a call |
|---|---|---|---|
| Shares by person | 1.5 to 1.9 | 13 to 25 | 1.4 |
| A caller with no core counts what it has lately had. Before, each of a busy user's scripts got a whole core. (The hashes differ from the first row's too.) | 1.3 to 1.7 | 8.6 to 11 | 1.4 |
| Nodes report their crowd. A job whose nodes have 1.2 times the mean asks the quietest of the next four to take it on. (Three seeds were read.) | 1.2 to 1.3 | 2.4 to 3.3 | 2.4 |

[sharing.md](sharing.md) had dropped the choice of the least loaded nodes, because callers that start together all choose the same. This only adds to the hashed nodes, by a quarter each second, from each caller's own order.

## The head start took too much

| 50 callers, 8 nodes. A short call goes first while it has had less than | Slowest 1% | Worst |
|---|---|---|
| Its share, on three quarters of the cores | 1.2 to 1.3 | 1.8 to 2.8 |
| (No head start) | 1.9 to 2.2 | 2.0 to 2.2 |
| 0.65 of its share | 1.5 to 1.8 | 1.7 to 2.0 |
| The same, without asking quieter nodes | 1.5 to 2.0 | 1.9 to 10 |
| 0.65, on at most 1.5 times its share of cores | 1.4 to 1.9 | 1.4 to 2.1 |
| **0.85, with that limit** | 1.3 to 1.7 | 1.4 to 1.8 |

## Real processes

The simulator's workers start for nothing, and its nodes were 100% busy in every row. Real ones are not. With 100 callers and a killed node on a quiet machine of 32 cores,
at twice the pace (`--shot-s 0.15 --think-s 1 --seconds 25`), in three alternate runs, with the old head start:

| | Busy | Slowest 1% | Worst of 256 items | Worst of 16 items |
|---|---|---|---|---|
| Hashed nodes only | 92.3, 91.9, 86.7% | 2.4, 2.4, 4.0 | 2.0, 2.1, 2.6 | 2.9, 2.7, 4.4 |
| Asking quieter nodes | 87.8, 86.3, 83.5% | 2.6, 2.9, 3.2 | 1.4, 1.5, 1.4 | 3.1, 3.7, 5.9 |

So by itself that mends the middling calls, and costs four or five points of busy workers, which we had not foreseen. Smaller runs on four cores of a loaded machine, one each, showed two causes.

- A worker serves one caller, and a head start made up to six on each of a call's nodes. A task costs 40 to 70 ms more in a new worker, and 9 to 18 in a warm one.
  With 24 callers on 3 nodes, the limit of 1.5 shares cut new workers from 370 to 111, and raised the busy share from 87% to 94%.
- The slowest calls were first calls, mostly from the second environment, which waited for its trial. That now begins when the caller connects.

| At the usual pace, with a busy user and two environments | Busy | Slowest 1% |
|---|---|---|
| 24 callers on 3 nodes, calls of 24 items, with the limit | 94.3% | 1.7 |
| 25 callers on 4 nodes, of which one is killed, with all changes | 92.1% | 2.1 |

The equal share in the last row still counts the dead quarter of the cluster. Its slowest calls are still first ones, which all fetch models and start workers in the same instant.
A worker gets its next task only after its node has heard of the last, and that is most of the idle time that is left. Sending it ahead was not tried.

## The tuned code with 100 callers

`python -m benchmarks.crowd --users 100 --busy-users 4 --environments 2 --faults kill --large-waves 2 --seconds 30`, three runs at 7bbe5384 on a quiet machine of 32 cores.
Workers were 92.6, 95.0 and 95.0% busy, for an aim of 95. The slowest 1% took 2.56, 2.13 and 1.86 times an equal share, so the median misses the aim of 2. The worst were always calls of 16 items. All 722 results had the tree's bits.

## The rules for small calls

A call goes only to as many nodes as can begin all its items at once, if that leaves out half of the nodes and at least eight. It prefers nodes that have lately had cores free,
and then those of your last small call, which have its inputs and workers. Its report lists only the nodes that it went to.

All the others join if one of those fails, is crowded, takes 0.1 s to answer, or finishes nothing for 10 s. So the call still ends on any survivor.
A `Cluster`'s first call goes to every node. So does any on [nodes that differ](../docs/running-on-a-cluster.md#nodes-that-differ), with `checkpoint=` or `speculate=True`, or with 1 MiB of inputs beside another small call of yours.

If the items of an `fn` took under 1 ms each in its last call, a node begins the next call on only as many workers as make it faster. The others join after 25 ms.
If the call also has as many items as the last, and those were short, each worker gets its share in one task. If they turn out to be long, it hands back the rest after about 0.1 s.
