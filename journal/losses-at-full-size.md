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
