# Checkpoints, losses and 1,000 nodes at full size

## The questions

One machine cannot hold 2 GB for each of 300 nodes, or give each a link. So these need separate machines, before and after the work on speed:

1. Where does the main job's time go when it is healthy, with a checkpoint, and with 30 machines lost?
2. What fills the caller's loop on 1,000 real nodes? Fake ones gave half of the cost.
3. Do a plain call and a stream end there while a machine is paused every 8 s?
4. Which kinds of call take over twice a plain one on 300 nodes of 32 workers, and why?

The machines, the job and the limit are those of [where the time goes](where-the-time-goes.md#the-machines-and-the-job): 300 virtual machines of 2 cores with 32 workers each, links capped at 500 Mbit/s, and shots that sleep.
We did not measure the links again, and count with the 496 Mbit/s found then. Each figure is one run, and every answer was checked.

## Before, at dd314aff

The limit is 126.5 s: 11.3 for the compressed model, 108.8 for the shots and 6.4 for the image. Of the 30 lost machines, 14 were cut off 4 s into the call and 15 after a minute, and one was paused 1.5 s into the last round.

| Seconds | Call | Times the limit | Floors | Broadcast | Map | Rounds | The caller's cores; longest stall |
|---|---|---|---|---|---|---|---|
| Plain | 140.0 | 1.11 | 0.81 | 17.0 | 113.9 | 9.0 | 0.36; 0.29 |
| With a checkpoint | 191.6 | 1.51 | 2.16 | 13.2 | 171.7 | 6.5 | 0.82; 0.49 |
| 30 lost | 154.1 | 1.22 | 1.18 | 14.0 | 126.8 | 13.2 | 0.50; 0.30 |

A later run overwrote the plain call's report, so the tables below lack it.

| Half; 90%; all of the machines had finished, s | Broadcast | Map | Round |
|---|---|---|---|
| With a checkpoint | 13.4; 14.5; 15.6 | 177.7; 178.6; 180.0 | With the call |
| 30 lost | 14.1; 14.9; 16.7 | 138.7; 139.4; 140.8 | With the call |

| The mean worker, s | In `fn` and `op` | Waiting for the model | For the round | With no items left | Between tasks, and the rest |
|---|---|---|---|---|---|
| With a checkpoint | 130.2 | 13.4 | 6.5 | 6.1 | **35.3** |
| 30 lost | 122.3 | 14.1 | 13.2 | 3.0 | 1.6 |

| Up to the 90%; the first five share the cores | Workers | Node | Other | Stolen | Idle | Link out | Link in | Disk |
|---|---|---|---|---|---|---|---|---|
| Checkpoint: nodes, broadcast | 3% | 18% | 25% | 4% | 50% | 78% | 78% | 0% |
| Nodes, map | 33% | **27%** | 7% | 2% | 31% | 9% | 9% | 0% |
| Nodes, last round | 0% | 13% | 11% | 2% | 73% | 20% | 20% | 0% |
| Caller, map | | | 18% | 0% | 82% | 1% | 24% | 2% |
| 30 lost: nodes, map | 23% | 14% | 5% | 2% | 56% | 8% | 8% | 0% |
| Nodes, rounds | 2% | 12% | 14% | 3% | 68% | 33% | 33% | 0% |
| Caller, rounds | | | 18% | 1% | 81% | 1% | **52%** | 0% |

A shot took 10 ms beyond its sleep in the median and 294 in the slowest 1%, but 64 and 1,147 with a checkpoint. A call of one item took 41 to 44 ms, and 100 to 118 in the slowest 1%.

- **With a checkpoint the tail is short, and all are slow.** The last machines had used 80% of their cores for half of the median's shots. Workers waited for their node between tasks.
- **With losses, 122 s in `fn` is the survivors' fair share** of the shots and the lost work. What can be won is the 7 s by which the two rounds pass one.

`benchmarks.every_call`, with links not capped. Each kind but the second row had a new caller, and so new workers.

| 300 nodes of 32 workers | Seconds | The caller's cores |
|---|---|---|
| Plain | 19.4 | 0.60 |
| Plain, again | 12.6 | 0.56 |
| `imap` | 26.0 | 1.14 |
| `out=` | 37.7 | 0.74 |
| Items run a program | 20.6 | 0.62 |
| A cached function | 18.2 | 0.72 |
| Live values: a build and two sums, each of a third of the items | 37.5 | 0.86 |
| A submitted inversion of three calls | 60.8 | 0.85 |

Sound nodes were counted silent during these calls, and came back.

| 1,000 nodes of 8 workers, four a machine | Seconds | The caller's cores; longest stall |
|---|---|---|
| The aperture job with 200 MB and 200,000 shots (ideal 21.8 s), twice | 34.1; 33.7 | 0.62; 0.87 |
| `every_call` with 6 items a worker: plain, plain again, a stream | 15.8; 9.8; 12.7 | 1.07; 0.70; 0.93 |
| Plain, with a machine paused for good every 8 s | 53.9, in 8 rounds | 0.77 |

## After, at 6fe14f1f

These are other machines of the same kind, with the same victims. The plain call's map did not change, and its gain is mostly in the broadcast, which we did not work on. So count that row as the machines' difference.
The changes, and what each gains by itself, are in [lasting progress](lasting-progress.md), [the caller's loop](the-callers-loop.md), [silence](silence.md) and [other kinds of call](kinds-of-call.md).

| Seconds | Call | Times the limit | Floors | Broadcast | Map | Rounds | The caller's cores; longest stall |
|---|---|---|---|---|---|---|---|
| Plain | 134.3 | 1.06 | 0.67 | 13.1 | 113.7 | 7.4 | 0.30; 0.12 |
| With a checkpoint | 145.8 | 1.15 | 0.96 | 13.6 | 127.6 | 4.4 | 0.72; 0.31 |
| 30 lost | 155.5 | 1.23 | 1.22 | 13.5 | 130.3 | 11.6 | 0.43; 0.18 |

At 518c2d84, before sections were cut by their whole cost, and on yet other machines, the checkpoint's call took 163.8 s.

| Half; 90%; all of the machines had finished, s | Broadcast | Map | Round |
|---|---|---|---|
| Plain | 13.2; 13.9; 14.7 | 125.6; 126.3; 126.9 | With the call |
| With a checkpoint | 13.8; 14.2; 15.1 | 136.8; 137.5; 140.4 | With the call |
| 30 lost | 13.6; 14.1; 16.5 | 140.6; 141.3; 143.9 | With the call |

| The mean worker, s | In `fn` and `op` | Waiting for the model | For the round | With no items left | Between tasks, and the rest |
|---|---|---|---|---|---|
| Plain | 110.8 | 13.2 | 7.4 | 1.3 | 1.6 |
| With a checkpoint | 115.8 | 13.8 | 4.4 | 2.4 | 9.4 |
| 30 lost | 122.3 | 13.6 | 11.6 | 4.3 | 3.7 |

| Up to the 90%; the first five share the cores | Workers | Node | Other | Stolen | Idle | Link out | Link in | Disk |
|---|---|---|---|---|---|---|---|---|
| Plain: nodes, broadcast | 5% | 30% | 27% | 5% | 33% | 81% | 81% | 0% |
| Nodes, map | 25% | 12% | 3% | 1% | 59% | 0% | 0% | 0% |
| Nodes, round | 2% | 14% | 15% | 3% | 66% | 39% | 38% | 0% |
| Caller, round | | | 14% | 0% | 85% | 0% | 89% | 0% |
| Checkpoint: nodes, map | 33% | 14% | 6% | 1% | 45% | 9% | 9% | 0% |
| 30 lost: nodes, map | 27% | 12% | 6% | 1% | 54% | 7% | 7% | 0% |
| Caller, rounds | | | 14% | 1% | 86% | 1% | 58% | 0% |

A plain shot took 8 ms beyond its sleep in the median and 234 in the slowest 1%, and 13 and 443 with a checkpoint. A call of one item took 53 to 61 ms, and 112 to 355 in the slowest 1%.
The last machines were mostly slower ones: the host took 10 to 42% of the cores of half of them, against a median of 0.4 to 4%.

| 300 nodes of 32 workers, one caller in turn | Plain | Again | `imap` | `out=` | `on_error` | Cached | A program; again | Live | Three submitted calls |
|---|---|---|---|---|---|---|---|---|---|
| Seconds | 17.6 | 15.5 | 14.6 | 12.5 | 15.1 | 18.2 | 14.4; 13.8 | 30.1 | 46.3 |

That warm plain call spent 5.4 s on transfers, for an unknown cause. Two earlier ones took 12.3 and 12.6 s, and the ratios below count with 12.5. No sound node was counted silent.

On 1,000 nodes, five iterations took 35.6, 34.3, 35.7, 35.5 and 35.4 s. From the second on a machine lost its power every 20 s, and did not come back. The links were not capped.
The caller used 0.49 cores in the first and 0.56 to 0.62 in the others, and stalled for 0.19 to 0.28 s.

## The aims, and what stands in the way

| | Aim | Now | What stands in the way |
|---|---|---|---|
| The plain call, floors | 0.6 | 0.67 | 2.5 s. The map is 4.9 s over its limit, of which shots oversleep by 2 on two cores. The broadcast is 1.7 over, and the round 1.0, with the links 81 to 89% full. |
| With 30 lost | 0.85 | 1.22 | **No gain: it was 1.18.** Workers spend 11.5 s more in `fn` and `op`, which is 0.3 floors, so 0.97 is the least beside this plain call. The two rounds took 1.6 s less than before, but the map 3.5 s more, with a longer tail. We did not find out whether that is the new copies or the machines. |
| With a checkpoint, times the plain call | 1.1 | 1.09 | Met |
| 1,000 nodes under evictions, s | 30 | 35 | Losses now cost nothing that shows, but a healthy call takes 31 to 36. Four nodes share two cores, and the broadcast takes 4.6 to 6.6 s. |
| The caller there: cores; stall, s | 0.5; 0.3 | 0.59; 0.28 | Searches still walk every node, and replicas add orders. |
| `imap`; `out=`; a program | 1.3 | 1.17; 1.0; 1.1 | Met |
| A whole inversion, s | 14.2 | 15.15 | See [whole inversions](whole-inversions.md). |

## A wrong guess about streams

At 518c2d84, on 1,000 nodes with a machine paused every 8 s, a stream took 104 s in 14 rounds, and ended only with the faults. The simulator had shown it mended.
That cluster had over 256 machines, above which its network delays the first packet to a peer, and we suspected that. But on 150 machines a stream that was dealt in waves did not end either, for [another cause](lasting-progress.md#waves).
