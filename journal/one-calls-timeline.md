# One call's milliseconds

## Problem

At 16x2 the plain call took 1.32 floors with noise, for an aim of MPI's 1.23, and 0.77 with a smooth model, for an aim of 0.6. Nobody had traced one call from end to end.
**Both aims are still missed:** it now takes 1.27 beside MPI's 1.20, and 0.71. We did not time 32x1 again.

Figures are from idle machines of 32 virtual EPYC cores, unless they say otherwise. Trials were switches, in "Try the hash behind the transfer, and other changes to the wire, behind switches".

## The timeline

`python -m benchmarks.timeline` before any change, in milliseconds. These are single calls from the quietest of three runs. A floor is 1,920.

| Step | Until | Must cost | Noise, first call | Noise, second | Smooth, third |
|---|---|---|---|---|---|
| `pack` | The job is announced | About 1 | 18 | 15 | 14 |
| `ask` | The first chunk is sent | About 3 | 29 | 40 | 42 |
| `send` | The last is | 1,673; smooth 580 | 1,684 | 1,681 | 604 |
| `drain` | The last node has it | 20, for five hops | 102 | 89 | 95 |
| `hash` | It has checked it | 0 | 0 | 0 | 0 |
| `load` | The worker that ends last begins; its node may be early | 0 | 11 | -11 | 2 |
| `fn` | Its eight items, less 2,000 of sleep | About 60 | 138 | 127 | 110 |
| `gaps` | Between those items | 0 | 138 | 81 | 63 |
| `store`, `add` | Each node has one piece | 5 | 19 | 19 | 20 |
| `plan`, `join`, `fill` | The first stripe comes | 5 | 31 | 33 | 24 |
| `round` | The last does | 335 | 384 | 374 | 379 |
| `return` | | 0 | 4 | 7 | 4 |

So the caller's link is full, and about 330 ms lie in seven gaps, none of much over 80.

## The drain is new pages

Our first table of ten switches showed a gain for nearly all. It was their order. From about the fifth call on, nodes reuse an evicted model's pages, and the drain is then about 55 ms whatever the switch.
Until then all 16 nodes make 200 MB of pages as the first chunks pass. A relay's link is full, so it never makes up a delay.

The next table had new pages in every call, a shuffled order and one item a worker. These are the milliseconds of `ask`, `send` and `drain` together, in each of three runs.
The first run of noise was also the machine's first use of its memory.

| | Noise | Smooth |
|---|---|---|
| As before | 2,182, 2,076, 1,873 | 784, 786, 912 |
| **Pages only two stretches of 16 MiB ahead of their use** | 1,956, 1,767, 1,750 | 733, 697, 676 |
| Four of 4 MiB ahead | 1,996, 1,764, 1,782 | 726, 690, 750 |
| That, with small pages for the first blocks | 2,051, 1,788, 1,846 | 677, 773, 709 |
| That of 4 MiB, the first names sent with the job, a pause of 15 ms, and two hashing threads | 1,941, 1,765, 1,992 | 705, 659, 711 |
| No pacing, the first names sent with the job, and threads started without waiting | 2,172, 1,804, 1,776 | 741, 764, 693 |

- **Pages** are now made at twice the pace of their use, so that the lead grows on a fast link. Each thread also makes a stretch every 0.1 s, or a cancelled job would leave ranges with no pages in the pool.
  [An earlier pacing](fast-links.md#the-start) was taken back together with another change, after a loss on separate machines. This one has not run on separate machines, where it should gain less, nor on fast links.
- **The first names** now go out with the job, and the rest are hashed once the loop has told the nodes. In the fifth row `ask` took 9 to 22 ms for 27 to 62. Without the pause it took 32 to 38.
  The code waits for the loop in place of 15 ms, and keeps its threads, for an unchanged model's sake. We did not time that form by itself.

`python -m benchmarks.main_job`, in turn, with three calls on each of three new clusters:

| Floors | Before | With both | MPI |
|---|---|---|---|
| Noise, first calls | 1.92\*, 1.34, 1.65 | 1.33, 1.58, 1.30 | 1.45\*, 1.20, 1.20 |
| Noise, later calls | 1.64\*, 1.52\*, 1.27, 1.26, 1.37, 1.28 | 1.27, 1.27, 1.27, 1.25, 1.28, 1.25 | 1.19 to 1.22 |
| Smooth, first calls | 0.87\*, 0.82, 0.78 | 0.84, 0.79, 0.80 | |
| Smooth, later calls | 0.75\*, 0.74\*, 0.76, 0.71, 0.71, 0.72 | 0.72, 0.71, 0.69, 0.70, 0.69, 0.70 | |

\* The host held the cores back for 37 s in that run.

So later calls gain about 0.02 floors, which is within the earlier range, and first calls nothing that shows. That is less than the broadcast gained.
One reason shows in the timeline: nodes that begin together also multiply and add together, in one machine's memory. A worker's item, its storing and the add then took about 325 ms, and 270 after a long drain.

## What gained nothing

From `join` to the last stripe, the round took 393 to 416 ms unchanged, but for one call of 430.

| Trial | Result |
|---|---|
| Threads that are started without waiting for them | `join` fell from 12 ms to 4, and the first stripe came no sooner. |
| The result's pages made while the map ends | 395 to 401 |
| Frames of 1 or 2 ms of the link, for 5 | No change, but for one call of 486; 15 ms gave 443 to 487. |
| Chunks of 256 KiB, 512 KiB unsent, or four times as much in flight | No change |
| Chunks of 64 KiB, one to a frame | 590 to 644 |
| For the broadcast: 16 chunks asked for, 1 MiB unsent, one waking a frame, or a GIL that is asked for after 0.5 ms | Nothing that we could tell from the calls' order |

## A better codec would gain 0.02 floors

32 MiB on one core of a busy Zen 5. The last three get our best prediction's residuals for nothing.

| Codec | Smooth | Inverted | Processor seconds a GB of smooth: encode; decode |
|---|---|---|---|
| Ours, in chunks of 512 KiB | 2.86 | 2.09 | 0.36; 0.26 |
| Ours, in chunks of 2 MiB | 2.91 | 2.10 | 0.23; 0.20 |
| Byte planes and zstd 1 | 2.92 | 2.14 | 1.46; 0.48 |
| pcodec | 3.02 | 2.15 | 6.64; 0.67 |
| The entropy of each residual's width, given two neighbours', and its other bits plain | 3.03 | 2.16 | |

A ratio of 3.03 would save 33 ms. Bad plans are no cause either: five models shrank 2.86 to 2.88 times.

## Why we stopped

A smooth model needs 580 + 335 ms of the link and about 110 of `fn`, which is 0.53 floors. The aim leaves 125 ms for all else, and we take about 320. For noise, 130 ms remain to MPI. We ran out of time for these:

- **Gaps between items,** 50 to 80 ms. A job's first leaf is copied, which is about 20 ms, and each task costs the worker and the node 3 ms of processor in turn.
  A task queued in the worker would hide the node's part, but changes what may be stolen. With shots of 3 s the gaps are 0.3%.
- **A first call** spends 60 ms more there. Our reading is that workers make the pages of their results.
- **The round's** 60 ms, which no switch moved.
- **Packing,** 9 ms of processor with no hot spot, and **loading,** 10 ms.
