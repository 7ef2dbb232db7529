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
Every answer in this file was checked, cell by cell. `python -m benchmarks.phases` prints the tables, from the job's report and four samples a second of each machine.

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
