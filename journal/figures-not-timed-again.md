# Figures that were not timed again

These left [the manual](../docs/performance.md), whose method they share, because they did not run at [3f345e7c](final-timings.md). Each names its commit.

## Other layouts and clusters

The main job with noise, in floors, at `57071d7`:

| Layout | treefold | MPI |
|---|---|---|
| 4x8 | 1.25 (1.23-1.25) | 1.24 (1.23-1.25) |
| 32x1 | 1.50 (1.41-1.53) | 1.21 (1.20-1.24) |
| 64x2, with 50 MB and 10 MB at 200 Mbit/s | 1.36 (1.27-1.44) | not run |

Running on another system's cluster costs nothing that we can measure. At 16x2, `Cluster.from_dask` took 1.31 floors (1.30-1.49) and
`Cluster.from_ray` 1.30 (1.26-1.43), at `a9cf4e5`.

## A 2 GB model on fast links

Seconds from the call until the last of three nodes begins an item, from `python -m benchmarks.broadcast`. Each host has 8 cores, and at 25 Gbit/s they are the limit:
the middle node decrypts, hashes and encrypts every byte. Noise is the median of three runs of four calls, on Zen 3 cores. The other rows are from `b0ee844`.

| Model | Share sent | 10 Gbit/s | 25 Gbit/s |
|---|---|---|---|
| Smooth | 35% | 0.84 (0.83-0.98) | 0.74 (0.71-0.94) |
| After an inversion's updates | 48% | 1.01 (1.01-1.04) | 0.81 (0.79-0.87) |
| Noise | 100% | 1.97 (1.89-2.15) | 1.04 (0.96-1.33) |
| The link alone, uncompressed | | 1.60 | 0.64 |

A node with six cores or more doubles its connections for a large model that does not compress, once it has received at over 10 Gbit/s. So its first call gains less.

These nodes have little memory, so later calls reuse the pages of an evicted model. A node with room to spare makes new pages, as the first call did:
that took 1.05 s and 1.02 s for the smooth model, in one run each.

## Uneven shots

Seconds for a job on 7 nodes of 16 workers, whose ideal is 55.0 s, at `7635a82`. The queue's time is computed: it hands the next item to the first free worker, at no cost.
Uneven rows are the mean and range of five seeds, run once each. The shots sleep, and eleven clusters ran on the machine at once.

| The shots' costs | A central queue | treefold's first call | With [`costs=`](../docs/api.md), 10% in error |
|---|---|---|---|
| Even, one run | 55.0 | 55.8 | 56.0 |
| Clustered | 55.5 (55.2-55.9) | 56.2 (56.1-56.3) | 56.4 (56.3-56.4) |
| Heavy-tailed | 60.7 (57.5-66.2) | 67.9 (59.4-86.1) | 56.4 (55.9-56.7) |

## A full node

The library's processor time for each item, with a 400 MB image and 32 workers, in one run of 12 items a worker at `7635a82`.
The math took 3.0 to 3.2 s an item. The last share is computed for 2.4 s.

| `fn` returns | Time, ms | Share | Share beside 2.4 s | The node's peak memory, GB |
|---|---|---|---|---|
| A dense image | 46 | 1.5% | 1.8% | 25 |
| A 16 MB `Window` | 12 | 0.4% | 0.5% | 5 |
| `np.zeros` with a 16 MB box | 17 | 0.5% | 0.7% | 5 |

`accumulate` adds into one image in place, so it moves no partial for each item.

## Many items

The first of 1.2 million items starts 0.05 to 0.17 s after the call, whether they are numbers, file names, arrays, pairs, dicts, objects or a table's rows.
An iterator is drawn first: `enumerate` took 0.40 s and a generator 0.77. This is one run at `7635a82`.

## A hundred callers

A hundred callers in two environments, four of them very busy, kept 95% (93-95) of the workers busy while a node was killed. The median call took as long as with an equal share,
and the slowest 1% took 2.1 (1.9-2.6) times as long. This is [`benchmarks.crowd`](a-hundred-callers.md#the-tuned-code-with-100-callers) on 16 simulated nodes of 8 workers, at `7bbe538`.

## Checkpoints

On 8 nodes, with an image that takes 3.3 s on a link, a job of 68.6 s took 70.1 s with `checkpoint=`, or 2% longer. Those are the medians of [three runs](sections.md#results), with sleeping shots, on a machine with other load.
In a loop of Devito evaluations of about 2 s, the calls after the first took as long with a checkpoint as without.

## Small calls, and 2,000 nodes

Both are from before 965ef0d8. A call of one item took 16 ms on one local node, and 17 to 19 ms on 48.
`python -m benchmarks.fake_nodes 2000 128 10000000` projected a map of 123.5 s beside a central queue's 119.4, with 5.7 partials a node. The driver used 0.68 of a core, and stalled for 0.8 s at most.
