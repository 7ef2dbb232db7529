# Where the time goes

## The questions

One machine cannot hold 2 GB for each of 300 nodes, or give each a link. So these need separate machines:

1. How far is the main job from its limit, in which phase, and what do the machines do meanwhile?
2. What does it cost with 30 machines lost, and how much does the victim matter?
3. Do living pairs time out when the broadcast's trees are planned again?
4. Does one driver keep up with 1,000 nodes under evictions, for ten iterations?
5. What gives way first with shorter shots and faster links?

## The machines and the job

300 virtual machines of **2 cores** and 8 GB, each with `--workers 32`, and a caller with 8 cores. Machines of 32 cores were not available in that number, so the shots sleep, and only make and add their Windows.
Links were capped at 500 Mbit/s. They are tunnels that use the machines' own cores, and processors differ by up to two times between machines.
With bare TCP on all links at once, the median machine received 475 Mbit/s. A tenth had over 496, a tenth under 366, and the slowest 255.

The job is `python -m benchmarks.aperture_job`: a smooth 2 GB model, 1.2 million uneven shots and a 400 MB image. Each iteration changes every cell of the model.
Every answer in this file was checked, cell by cell. `python -m benchmarks.breakdown` prints the tables, from the job's report and four samples a second of each machine.

**The limit** is the sum of three times, at 496 Mbit/s: the compressed model once over the caller's link, the shots' sleep shared evenly among 9,600 workers, and the image once over that link.
A plain call cannot overlap them. A stream can, so its limit is the shots' 108.8 s.

## The first table

Three plain iterations at 48818fa8, in seconds. Moments count from the call.

| | The limit | Took | Half of the machines had finished | 90% | The last |
|---|---|---|---|---|---|
| Broadcast | 11.3 | 15.6; 15.2; 14.9 | 15.7; 15.3; 15.0 | 18.9; 16.6; 18.6 | **26.0; 22.8; 21.3** |
| Map | 108.8 | 116.5; 116.6; 116.2 | 130.8; 128.9; 128.3 | 131.5; 130.5; 129.8 | 132.2; 131.8; 131.2 |
| Round | 6.4 | 9.3; 10.1; 10.5 | With the call | | |
| **The call** | **126.5** | **141.5; 142.0; 141.7** | | | |

That is 1.12 times the limit. Without the shots' own time it is 33 s for 17.7, or 1.9 times, and 0.85 to 0.87 floors. One call with a stream took 134.0 s, or 0.66 floors.
The report counts every node as being in the round until it ends. By their links, most had sent all after 5 s.

| Single requests, ms | Median | Slowest 1% | Slowest |
|---|---|---|---|
| A shot; a twentieth are meant to take ten times as long | 612 | 6,985 | 11,803 |
| A shot, beyond its sleep | 9 to 10 | 225 to 318 | 3,333 |
| A call of one item, 100 after each iteration | 43 to 50 | 94 to 124 | 332 |

The mean worker's time in the second iteration:

| In `fn` and `op` | Waiting for the model | For the round | With no items left | Between tasks, and the rest |
|---|---|---|---|---|
| 110.9 s, 78% | 15.8 s, 11% | 10.1 s, 7% | 3.3 s, 2% | 1.9 s, 1% |

The machines in that iteration, up to each phase's 90%. The first five columns share the cores. "Other" is the kernel and the tunnel, and "stolen" what the host took.

| | Workers | Node | Other | Stolen | Idle | Link out | Link in | Disk |
|---|---|---|---|---|---|---|---|---|
| Nodes, broadcast | 6% | 25% | 25% | 6% | 38% | 69% | 69% | 0% |
| Nodes, map | 22% | **21%** | 3% | 2% | 52% | 0% | 0% | 0% |
| Nodes, round | 2% | 7% | 12% | 4% | 74% | 27% | 27% | 0% |
| Caller, broadcast | | | 14% | 3% | 83% | 70% | 1% | 0% |
| Caller, map | | | 10% | 3% | 87% | 1% | 2% | 0% |
| Caller, round | | | 16% | 1% | 83% | 0% | 65% | 0% |

The caller's own process counts as "other", and used 0.36 to 0.39 cores.

### Why the last ones were last

- **In the broadcast they waited for others.** Most of the last had sound links and were four fifths idle. One tree had ended for them on time, and the other came at about 15 MB/s for 30.
  That fits a relay above them with half of a link, which is too much for it to be blamed. The caller's link was full for 11 s and then idle.
- **In the map they were slower machines, or had begun late.** The host took 10 to 23% of the cores of six of the nine last, against a median of 1%. The tail is 0.7 to 1.4 s.
- **In the round all wait for the caller's link,** which was at most half full for the first 2 to 4 s, while chunks of 1 MiB filled a tree eleven levels deep.

## Three changes

Each was timed by itself on those machines, with the same model and image but 240,000 shots of 0.15 s. That job's map is bound by the two cores.

| Change | Measure | Without | With |
|---|---|---|---|
| Stragglers finish from nodes that have everything | The last node has the model, s; calls in turn | 21.4, 27.5, 23.1, 24.7 | 18.1, 17.8, 17.8, 17.6 |
| | The mean node, in those calls | 15.6, 15.4, 13.9, 15.3 | 14.1, 14.0, 15.0, 14.5 |
| Steady tracers share one allowance for walks | The map, s; before and after a restart of the nodes | 15.0, 15.8, 15.0, 15.6 | 14.5, 13.8, 12.6, 13.0, 13.4; later 14.9, 14.2, 14.2, 13.8 |
| | The node's cores in the full job's map | 0.34 to 0.42 | 0.26 |
| Chunks of 256 KiB in a deep round | The round, s; calls in turn | 8.4, 8.6, 8.8, 8.5 | 7.9, 7.2, 8.0, 7.3 |

- **Stragglers.** Once 16 nodes have the model, each flow that needs over a second more gets one of them as its only child (`stragglers`).
  To blame slower relays sooner was not tried: a blamed node hangs on as a third child, and a tenth of these links would qualify.
- **Tracers.** We took the node's 21% for the adding of Windows. A profile showed its event loop reading `smaps_rollup`, more than twice as long as it added.
  Each worker that imports the user's module has a tracer, and each tracer's walks were allowed 4% of the loop. Now the pause doubles while a tracer's size is steady, until all have one such share.
  The price is that a tracer which grows after a steady spell is noticed seconds later. The user's own forks are walked as often as before.
- **Chunks.** With 256 KiB the caller's link was full after 1 s. Before the tracers' fix the result was mixed: 8.5, 8.2 and 8.8 s with 1 MiB, against 9.6, 13.9 and 7.6, and 9.0 and 7.3 with 128 KiB.
  In the 13.9 s all links stood nearly idle for seconds, which fits one stalled machine. We did not show whether small chunks make that likelier.
  The sizes were forced by a script. The rule that now chooses 256 KiB has a test, and has not been timed at this size.

## The table again

One full-size call each, on the same machines.

| | Call, s | Times the limit | Floors | Broadcast: half; 90%; last | Map | Round |
|---|---|---|---|---|---|---|
| Before: the second iteration | 142.0 | 1.12 | 0.87 | 15.3; 16.6; 22.8 | 116.6 | 10.1 |
| Stragglers and tracers | 140.0 | 1.11 | 0.81 | 14.6; 16.6; 18.7 | 114.1 | 11.2 |
| **All three** | **136.4** | **1.08** | **0.72** | 13.1; 14.5; 16.8 | 115.1 | 8.2 |
| A stream, before | 134.0 | 1.23 | 0.66 | | 130.0 | 3.5 |
| **A stream, with stragglers and tracers** | **129.7** | **1.19** | **0.54** | | 125.3 | 3.8 |

The host took 47% of the caller's cores during the round of 11.2 s. In that call half of the machines ended the map at 127.7 s, 90% at 127.9 and the last at 128.8.
The plain call's overhead is now 27.7 s for 17.7, or 1.6 times. The aim of 0.6 floors is met only with a stream.

## With 30 machines lost

14 go about 4 s into the call, 15 after a minute, and one within 4 s of the last round's start. Each call had other victims. Their math is about 8 s, or 0.2 floors.
A machine that is cut off from power answers with resets at once, and one that is destroyed is silent.

| Call | Fault | Changes | Broadcast; map; rounds, s | Overhead, s | Floors |
|---|---|---|---|---|---|
| Plain | Power cut | Stragglers and tracers | 14.2; 126.9; 16.7 | 49.1 | 1.28 |
| Plain | Destroyed | Tracers | 15.6; 126.9; 24.1 | 57.9 | 1.51 |
| Stream | Power cut | Tracers | 0.3; 138.3; 7.5 | 37.5 | 0.98 |

The last two were meant to have all three changes, but a faulty script gave their caller the old code. The aim of 0.85 is missed.
The last victim still decides: its 64 uncopied shots were mapped again in 2.5 s in the first row, and 32 took 9.2 s in the second, which fits the costly ones. Then the whole round was repeated, for 13 and 10 s.

### Living pairs did not time out

The caller logged every broken transfer in those three calls, and in three shorter ones on 270 to 251 machines, of which 14 were destroyed, then 5 paused, then 14 paused.
Each new plan moved up to 412 connections, and **every broken transfer had a lost node as its source**. So the rule that excuses a first time-out had no living pair to excuse, and we did not run without it.

The median node of the five plain calls had the model after 14.3 to 15.6 s, against 13.1 to 15.7 in healthy ones. The doubling that [was seen once](full-size.md#on-the-final-code) did not come back, and its cause is still unknown.
Sound nodes are often judged slow and acquitted a second later, which moves 90 to 200 connections each time.

## 1,000 nodes under evictions

250 of those machines ran four nodes each, of 8 workers, at 4eb2f1c2. Four nodes share a link and 8 GB, so the model had 200 MB and the image 40 MB. The 200,000 shots have an ideal of 21.8 s.
From the second iteration on, a machine lost its power about every 20 s, and its nodes were started again 10 s later.

| Iteration | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Machines lost | 0 | 2 | 1 | 2 | 1 | 1 | 2 | 2 | 2 | 1 |
| The call, s | 44.9 | 46.0 | 43.1 | 52.0 | 40.1 | 40.1 | 49.9 | 40.0 | 57.0 | 42.4 |
| The driver's cores | 1.03 | 0.98 | 0.97 | 0.92 | 1.00 | 0.96 | 0.94 | 0.98 | 0.97 | 1.01 |
| Its longest stall, s | 1.5 | 1.4 | 1.3 | 1.3 | 1.6 | 1.3 | 1.6 | 1.1 | 1.3 | 1.9 |

All ten were right, and no living node was reported lost. A call of one item took 66 to 86 ms in the median, and up to 1.6 s.

**But the driver is at its limit, with or without evictions.** The aims were 0.3 cores and 0.2 s, and fake nodes had suggested 0.53 and 0.45.
Its loop was busy in four fifths of a profile's samples, half of them deciding and half hearing. No line had over 6%.

- We suspected the garbage collector. Full collections did take 0.3 to 0.5 s, nine times in a call. But a call without any still stalled for 1.4 s, and was slower.
- In the ninth iteration a machine went during the round, and three rounds failed on it before the driver counted it lost. The rounds took 19.8 s for 3.
  A late loop excuses silence for 50 times its lag, which is the likely cause.

## What stands in the way

The plain call is 10 s over its limit. From the traced calls, by size:

| Seconds | What | The measurement |
|---|---|---|
| 6 | The map: shots oversleep by 2, workers have no items for 2 to 3, and 1 passes between tasks | The mean worker's time. Of 32 workers on two cores, the slowest 1% of shots wait over 0.2 s for one. Only larger machines can show how much is ours. |
| 2 | The broadcast goes at the pace of each node's slowest ancestor | The median link has 475 Mbit/s, and a tenth under 366. |
| 2 | The round's start, and its slowest machine | The caller's link. Above 256 machines this network also delays the first packet to a peer after half a minute's silence. |

With losses it is the repeated round and the costly shots that had no copy yet, as in [late-losses.md](late-losses.md#repairing-a-round). At 1,000 nodes it is the driver's one thread, which needs fewer statuses or a tier between it and the nodes.
Faster links were not tried, since the tunnels already take a quarter of the cores at 500 Mbit/s. Nor were several callers.
