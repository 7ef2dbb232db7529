# Figures up to 874b21c, against their targets

These are the measurements that sent us to the critical path: with a new model, the overhead was 1.26 to 1.40 floors, and no better than hand-tuned MPI's.
Each names its commit. [Performance](../docs/performance.md) has the current ones. The small programs, the one-machine peers and the sick nodes have not been timed since.

## Method

- **The main job.** The driver holds a 200 MB model. Each of 256 items sleeps 0.25 s and returns 40 MB, and the results are summed
  into the driver. Links carry 1 Gbit/s. `16x2` is 16 nodes of 2 workers.
- **Overhead** is the call's wall time less the ideal math time (2 s). It includes making and adding the arrays.
- **The wire floor** is (model + result) / link rate: 1.92 s for the main job.
- **Busy** is the time inside `fn`, as a share of the workers' time from the first item's start to the last one's end.

Figures are medians of three runs after a warm-up, with the range in brackets. Every run checks its answer. Encryption is on and treefold
is not tuned. [benchmarks/README.md](../benchmarks/README.md) has the commands, and [benchmarks/results](../benchmarks/results) the runs.

The machines were otherwise idle 32-core AMD EPYC virtual machines with 125 GB, Linux 6.18, Python 3.11.7, NumPy 2.4.6, Open MPI 5.0.11,
Dask 2026.11.0, Ray 2.61.0, PySpark 4.3.0 and joblib 1.6.0. We touched their memory first, because a virtual machine faults in
untouched memory slowly. Simulated nodes are network namespaces with throttled links and no latency, and share the 32 cores.
Treefold and MPI ran on one machine; Dask, Ray and Spark on another of the same kind. A figure marked † shared its machine with another benchmark.
Cluster figures are from commit `9cc6e4d`; fault and one-machine figures are from `e33fe2c`.

Workers copy results to shared memory in the background. That hides the copy behind this job's sleep. An `fn` that keeps every
core busy pays for it.

## Beside other systems

Seconds of overhead on the main job. Each peer runs its fastest variant; Dask's and Ray's are sharded by hand.

| Layout | treefold | Times the floor | MPI | Ray | Dask | Spark |
|---|---|---|---|---|---|---|
| 4x8 | 2.41 (2.41-2.43) | 1.26 | 2.44 (2.42-2.44) | 4.35 (4.18-4.78) | 4.05 (4.05-4.05) | 11.2 (10.2-11.7) |
| 16x2 | 2.48 (2.48-2.49) | 1.29 | 2.35 (2.32-2.36) | 4.75 (4.74-4.78) | 6.02 (5.89-6.04) | 13.4 (12.6-13.6) |
| 32x1 | 2.68 (2.68-2.74) | 1.40 | 2.34 (2.30-2.34) | 5.35 (5.30-5.36) | 6.89 (6.34-7.69) | 16.0 (15.2-16.5) |

At 16x2, MPI's figure is for its flat pipeline; its two-level one took 2.38 s (2.38-2.39). In three alternating sets of three runs,
the `baseline` commit took 2.54 s (2.54-2.61) and `c3ffefd` 2.45 s (2.44-2.50).

## Targets

| Case | Target | Measured | Verdict |
|---|---|---|---|
| Main job, 4x8 | no more than MPI | 0.99 x MPI | met |
| 16x2 | no more than MPI | 1.06 x | **missed** by 0.13 s. Broadcast takes 1.76 s for a floor of 1.6, the round 0.40 for 0.32, and the map 2.32 for 2 |
| 32x1 | no more than MPI | 1.15 x | **missed** by 0.35 s. Broadcast takes 1.86 s and the round 0.51 s |
| 4x8, 16x2, 32x1 | under half of Dask, Ray and Spark | 0.60 x Dask; 0.52 and 0.501 x Ray | **missed** by 0.39, 0.11 and 0.01 s, for the same reasons. Met against Spark, and against Dask at 16x2 and 32x1 |
| Model unchanged | under half of MPI, which sends the whole model each time | 0.79 s (0.75-0.80), 0.34 x | met |
| Model edited by 1% | the same; at most 5% sent | 0.82 s (0.80-0.84), 0.35 x; 2.2% sent | met |
| Skewed, 1,024 items | 90% busy | 74% (71-75); 4.1 partials a node | **missed** by 16 points. One item takes 3.8 s of an ideal 8 s, and costs are not known beforehand |
| | under half of MPI's wall time | 15.5 s (15.2-15.8); MPI 44.0 s (43.7-47.4)† | met |
| Skewed, 4,096 items | 90% busy | 90.7% (89.2-90.9); 4.1 partials a node | met, but not in the worst run |
| | under half of MPI's wall time | 41.3 s (41.0-41.5); MPI 169.5 s, one run† | met |
| 1,025 items | 90% busy | 93% (86-96); 1.06 partials a node | met, but not in the worst run |
| 1,279 items | 90% busy | 96% (96-97); 2 partials a node | met |
| 64 nodes | 1.25 x floor | 1.26 (1.23-1.40) | **missed** by 0.01. The round takes 1.23 s for a floor of 0.8 |
| 300 nodes | 1.4 x floor; one partial a node | 1.39 (1.38-1.67); 1, 1 and 1.41 partials | met, but not in the first run, which moved items |
| 4 nodes, 10 Gbit/s, 2 GB and 400 MB | 1.3 x floor | 1.61 (1.56-1.78) | **missed** by 0.6 s. Broadcast plus reduce is 1.24 (1.21-1.26); the rest is making and adding 400 MB arrays |
| A user-written `op` | 5.75 transfers of a partial | 5.53 (5.50-5.56); broadcast 1.77 s | met |
| One link at a tenth of the rate | 1.4 x the healthy time | 1.17 (1.13-1.38), over all 16 nodes | met |
| 1,000 nodes, simulator | under 1 s of driver CPU; growth within n log n | 0.51 s (0.49-0.51); 13,502 messages | met on even costs; **missed** by 0.11 s on clustered ones |
| One machine, 40 MB partials | twice as fast as the best peer | 0.80 x Dask's threads, 1.43 x Dask's processes | **missed**. Threads move no bytes; treefold copies each result between processes |
| One machine, 400 MB partials | the same | 1.10 x Dask's threads, 1.61 x Ray | **missed**, likewise |
| Microsecond items, 16 workers | 10 x serial | 7.3 x: 1.19 s (1.12-1.21) | **missed** by 27%. Blocks accumulated by hand in multiprocessing reach 9.1 x |
| Counters | 10 x serial | 8.4 x: 1.03 s (0.91-1.04) | **missed** by 16%. By hand, adding in place, 11.2 x |
| Tuples | 10 x serial | 15.5 x: 0.74 s (0.74-0.76) | met |
| Large items | 10 x serial | 9.2 x: 1.89 s (1.76-2.17) | **missed** by 8%. The call also moves 1 GB of items to the workers |
| A few long items | 10 x serial | 9.9 x: 1.03 s (1.03-1.07) | **missed** by 1%. By hand, in one run on another machine, 12.3 x |
| A tiny job, warm | half of Dask's latency | 8.8 ms (8.8-9.8), 0.24 x distributed Dask | met; Dask's threads take 5.2 ms |

MPI's skewed runs had six cores for their sleeping ranks. Sleep alone makes its equal split take 40.0 s and 159.2 s.

## A full node

`python -m benchmarks.full_node` times whole calls with a 400 MB image on 32 warm workers, and almost no math. Figures are times the loop by hand in the
same run, at `51d1a47` on an idle machine with Linux 7.3: medians of three calls at 250 items, and of two otherwise. Apertures are about 4% of the image.
*Mixed* ones differ in size and lie at random.

| Partials | 250 items, in lines | Mixed | 4,000 items, in lines | Mixed | Target |
|---|---|---|---|---|---|
| The loop by hand, s | 0.57 | 0.55 | 3.64 | 3.60 | |
| `accumulate` | 0.80 | **1.20** | **1.15** | **1.89** | 1.1 |
| `Window` | 0.74 | 0.89 | 0.94 | 1.25 | 1.5 |
| `np.zeros` with a box | 1.88 | 1.54 | 2.04 | 2.68 | 3 |

Bold figures miss. The first call with zeros took 6.9 times the loop's time, while workers set up their images.

| 250 dense partials; the loop takes 5.35 s | Times the loop | Target |
|---|---|---|
| `operator.add` | **0.92** | 0.9 |
| `(misfit, gradient)` with a lambda, or an in-place op that is [recognised](../docs/ops.md) | 0.92 | 1.1 |
| `elementwise` of a function that is not, at `89b2624`† | **1.6** | 1.1 |
| An in-place op that is not, at `89b2624`† | **2.7** | 1.1 |

## Small programs

`python -m benchmarks.programs`, on 16 cores, after one warm-up. The target is 10 times the serial call's speed. The first eight are one run each at
`51d1a47`, and were not timed beside the peers. The others are medians of two at `08ae9ee`, and treefold was not tuned to them.

| Program | Serial, s | treefold, s | Times as fast | multiprocessing, s | joblib | Dask | Ray |
|---|---|---|---|---|---|---|---|
| `vocabulary` | 11.7 | 1.39 | **8.4** | | | | |
| `minimizers` | 13.0 | 1.35 | **9.6** | | | | |
| `stiffness` | 15.8 | 1.82 | **8.7** | | | | |
| `showers` | 12.7 | 1.47 | **8.6** | | | | |
| `sessions` | 11.9 | 1.47 | **8.1** | | | | |
| `duplicates` | 8.4 | 1.10 | **7.6** | | | | |
| `sky` | 19.8 | 1.82 | 10.9 | | | | |
| `pulses` | 16.6 | 1.47 | 11.3 | | | | |
| `visitors` | 7.9 | 1.09 | **7.2** | 0.78 | 0.95 | 1.43 | 1.17 |
| `centrality` | 8.0 | 0.91 | **8.9** | 0.78 | 0.86 | 1.90 | 0.66 |
| `orbits` | 13.6 | 1.48 | **9.2** | 2.16 | 2.03 | 2.81 | 2.23 |

## One machine

Sixteen workers and a cheap `fn`, at `e33fe2c`, which merges partials pair by pair. "By hand" gives each worker one block of items to accumulate in place.

| System | 256 x 40 MB, s | By hand | 32 x 400 MB, s | By hand | Tiny job, ms |
|---|---|---|---|---|---|
| Serial call | 2.27 (2.26-2.29) | | 2.64 (2.41-2.87) | | |
| treefold | 1.08 (1.05-1.19) | | 1.14 (1.10-1.18) | | 8.8 (8.8-9.8) |
| Dask, threads | 0.86 (0.86-0.97) | 0.70 (0.68-0.72) | 1.25 (1.12-1.26) | 1.19 (1.04-1.24) | 5.2 (5.0-5.6) |
| Dask, distributed | 1.54 (1.53-1.59) | 0.94 (0.88-0.95) | 3.26 (3.17-3.27) | 2.50 (2.46-2.52) | 37 (37-39) |
| Ray | 1.63 (1.62-1.63) | 0.79 (0.71-0.92) | 1.83 (1.76-1.87) | 1.38 (1.31-1.41) | 15 (14-15) |
| joblib, one run† | 40 | 4.7 | 53 | not run | not run |
| multiprocessing, one run† | stopped | 5.8 | stopped | 50 | not run |

We stopped documented multiprocessing at a time limit. On a loaded machine it had taken 63 s and 89 s.

## Many small objects

Each Python object among the items or the captured data is checked for sharing and for changes. Seconds for one call, from
`python -m benchmarks.untuned --calls cluster --runs 3` at `b1da17d` and at `2ae3f33`, on a host that had other load:

| Case | Now | `2ae3f33` |
|---|---|---|
| `tiny-arrays` | 4.1 | 6.1 |
| `row-views` | 1.4 | 2.0 |
| `dataclass-items` | 2.6 | 3.6 |
| `generator` | 1.6 | 1.4 |
| `captured-list` | 0.44 | 1.2 |
| `captured-dict` | 0.79 | 1.6 |
| `captured-arrays` | 0.48 | 1.2 |

In three alternating pairs of runs at `89b2624`, the main job's overhead is 2.48 s (2.45-2.60) against 0.1.0's 2.51 (2.49-2.94).
A warm tiny job is slower: 11.7 ms (10.8-12.3) against 8.6 (8.5-9.0).

## Faults

Seconds added to the main job at 16x2, against the median of three healthy runs on the same cluster.

| Fault | Runs | Target | Added | Items mapped again |
|---|---|---|---|---|
| Node killed at a random time | 20 | 1.2 | 0.71 (0.53-1.17) | 0 to 16 |
| Node killed in mid-round, at `4b6bc3d`† | 5 | 1.2 | 1.05 (0.80-1.16) | 16 |
| Node paused at a random time | 20 | 3 | 0.96 (0.58-2.56) | 0 to 16 |
| Node paused in mid-round, at `4b6bc3d`† | 5 | 3 | 1.84 (1.65-2.29) | 16 |
| One link at a tenth of the rate | 16 | | 0.76 (0.60-1.75) | |

A node has 16 items, so no more than its share was ever redone. The kills at random times are from `69386a3`, and the pauses from `3917c64`.

Seconds added by one sick node, against the same job with that node absent (5.04 s). The target is 5. Each range is of three runs, two at `83b7ba7` and one at `3917c64`.

| The node | From the start | From mid-map |
|---|---|---|
| Crashes on every item | 0.11-0.43 | 0.25-1.27 |
| Raises `OSError` on every item | 0.09-1.02 | 0.06-0.86 |
| Loses the large packets that it sends | 1.08-1.91 | 3.14-3.32 |
| Loses the large packets sent to it | 0.71-1.36 | 3.75-3.93 |
| Is cut off for 1.2 s in every 2.2 s | 0.54-3.09 | up to 0.95 |
| Restarts every 2 s | 0.10-0.66 | 0.06-0.31 |

## The driver at 1,000 nodes

`python -m simulator.scale driver` runs the real decision code on virtual time, with 100 items a node. CPU seconds leave out heartbeats
and I/O, and are from a loaded machine. The clustered column is one run; see [the simulator](simulator.md).

| Nodes | Messages | CPU s | With clustered costs |
|---|---|---|---|
| 10 | 143 | 0.008 (0.008-0.010) | 0.019 |
| 100 | 1,454 | 0.035 (0.033-0.041) | 0.17 |
| 300 | 4,053 | 0.094 (0.091-0.101) | 0.44 |
| 1,000 | 13,502 | 0.51 (0.49-0.51) | 1.11 |

From 100 to 1,000 nodes, n log n grows 15 times, messages 9.3 times and CPU time 14.6 times. Most of that time is the search for items worth moving.
