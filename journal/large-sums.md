# Sums of Windows that fill a node

## Problem

The [closing timings](closing-timings.md) had an image of 20 GB that spilled 10 GB on four nodes of 20 GB, and one of 45 GB that spilled 104 GB and took 220 s.
With [`out=`](out-figures.md), results of 5, 10 and 20 GB on eight nodes of 2 GB spilled 2.9, 15 and 46 GB, and took 1.4, 2.1 and 3.8 s a GB.

We had guessed that nodes count Windows as too large. They do not. The image spills at an eighth of all sizes too (`benchmarks.large_image --depth 125 --memory 2700MB`).
For `out=` we logged every task and spill of one node of 2 GB, with 3 GB of gathers.

## Causes

1. **An add of Windows cannot work in place.** A node's last add needed its share twice, and reserved it three times. So a share over a third of the node spilled, and one over half went from disk to disk at each level of the tree.
   Only jobs with `out=` left sums apart.
2. **Maps starved the adds.** An add of 320 MB waited for room, and each spill's room went to the next map of 114 MB. Operands of waiting adds could not be spilled, so they piled up.
   By item 272 of 512 they filled the node, which then ended its worker after most items: 132 workers in all. At the end every such add ran from disk. This is why time grew faster than the result.
3. **Sums went to disk just before their next add,** since any that lacked a sibling counted as waiting. With wide apertures that was nearly every leaf.
4. **After a loss, nodes added up their pieces whatever their size,** again at each level.
5. **A spill was written through its mapping,** then synced, and then read for its digest, one after another. A storing round read all of it for that digest before it staged anything, and then again.
6. **A sum's sample took time by the result's size,** and not by its own.

## What each change gains

`Sweep` in `tests/core/test_large_sums.py` runs the real scheduler on virtual time. Here 2,048 items lie 6 MiB apart. Each row lacks one change and has all others.
A cell is the bytes spilled over the node's share, and the workers that were ended for room.

| Without | `out=`, Windows of 28 MiB, 1 GB | `out=`, 300 MiB, 8 GB, 4 workers | Returned, 28 MiB, 2 GB, 4 workers | `out=` after a loss, 28 MiB, 2 GB |
|---|---|---|---|---|
| Nothing | 1.19; 0 | 1.04; 0 | 0.99; 0 | 1.01; 0 |
| Sums stay apart in any job whose result exceeds a quarter of the node | 1.19; 0 | 1.04; 0 | **6.22; 1,233** | 1.01; 0 |
| No map starts while a large add waits | 1.19; 0 | **10.8; 263** | **1.12; 19** | 1.01; 0 |
| A sum that may still grow is spilled only if nothing runs | 1.20; 0 | **1.86; 0** | 0.99; 0 | 1.01; 0 |
| An add in memory has to save an eighth, and not a quarter | 1.19; 0 | **1.66; 0** | 0.99; 0 | 1.01; 0 |
| No worker is ended while an add is about to free memory | 1.19; 0 | **1.04; 445** | 0.99; 0 | 1.01; 0 |
| Pieces stay apart after a loss too | 1.19; 0 | 1.04; 0 | 0.99; 0 | **2.15; 1** |
| All of them (3fcf5d64) | 1.56; 120 | 29.7; 578 | 6.22; 1,233 | Not run |

On real processes, on three cores of a machine at a load of 80 to 140:

| Change | Before | After |
|---|---|---|
| No map while a large add waits, and operands count as on disk only if they are: the node of 2 GB, one run each | 188 s; 9.2 GB spilled | 32 s; 4.1 GB |
| An eighth for a quarter, on that node. A sixth gave 3.6 GB. | 3.9 GB | 3.1 GB |
| A spill of 434 MiB is written through the file, and the disk begins at once: medians of five, three times in turn | 0.45, 0.43 and 0.40 s | 0.21, 0.42 and 0.21 s |
| The sample of a 240 MB sum in 1.5 TB of gathers | 49 to 65 ms | 0.3 ms |

Each MiB on disk now has its own digest, which a storing round checks as it comes to it. That halves what the disk reads where the page cache is small. We could not time it: our machines cache everything.

## What lost

- **Adding whenever there is room,** so that a node keeps to one piece. In a profile the new pages for those sums took 496 samples, the adds 70, and all the zeros of the round 25.
  Now such an add is made only if the round would fill in more zeros than it writes, as for strips across the rows.
- **Spilling by a forecast,** so that the disk works from the start. Not built. The first row of a survey overlaps nothing, so a forecast from it would spill jobs that fit many times over.
- **Staging a box during the map,** in place of its spill, if one piece covers it. Not built. By the benchmark's geometry about 70% of the result would then be written once.
  But every reader of a piece would have to decode staged files, through a codec that may be lossy. And with apertures of 0.2 on 300 nodes every box has a dozen nodes' pieces, so it would gain nothing there.

## At full size

On idle machines of 32 cores (AMD EPYC).

| `benchmarks.large_image` | Version | Seconds | Of which the map | Spilled |
|---|---|---|---|---|
| 20 GB, three runs in turn | 3fcf5d64 | 28.1, 23.9 and 23.0 | 10.4, 8.8 and 8.8 | 9.9 GB |
| | ee1b2b1c | 26.2, 26.4 and 26.6 | 2.8, 2.8 and 3.1 | None |
| 20 GB, one run | ddd90496 | 25.0 | 3.3 | None |
| 45 GB, one run; it took 220 s before | ddd90496 | 43.2 | 7.7 | 5.4 GB |

So the spills were gone, and the job no quicker: its round took 23 s for 14. The profile above, on busy cores, had hidden that. Two runs of 45 GB were cut off after about 55 s, by a limit that we had set too low.
A node makes one frame at a time, asked each of its pieces for every chunk, and added zeros into a new buffer at each level. It now skips the pieces that a chunk misses, merges in one buffer, and adds zeros once.
That round then took 21 s, on another machine, so it was not the main cause, which is still unknown. More pieces also raise the round's period from 8 to 32, which is the next thing to try.
That comparison misled us: [in turn on one machine](final-timings.md#the-round-of-20-gb-had-not-slowed), the old and the new round take the same time.
At 45 GB some nodes have 256 items, or about 14 GB, which probably is why a little is still spilled.

| `benchmarks.storage`, one run each | 5 GB | 10 GB | 20 GB |
|---|---|---|---|
| Before: seconds, and GB spilled | 7.2; 2.9 | 21; 15 | 75; 46 |
| A first version of these changes | 6.3; 2.3 | 19; 8.1 | 41; 19 |
| The disk alone, in that run | 1.3 | 2.6 | 21 |
| All changes (ddd90496), where the disk alone took 18 s | | | 49; 20 |

**The roofline.** That disk takes 10 GB at 3.9 GB/s, and 20 GB at under 1 GB/s, so part of the growth was never ours. At 20 GB the job wrote 39 GB in 41 s, which is the disk's own rate, and in the last run 40 GB at 74% of it.
The result is only half of those bytes, so it came at 51% and 37%. We do not know whether the code or the machine made that difference. Either way **the aim of 70% is missed**. Where nodes spill to the store's disk, a result far beyond their memory cannot pass 1 / (1 + 1.19), or 46%, in this design.
Only staging during the map could. Nodes with disks of their own have not been timed.

## Towards 1.5 TB

No disk here holds it. What we could check:

- The first 384 shots into gathers of 1.5 TB took 12.1 s, and into 6 GB 12.8 s. The caller peaked at 142 and 118 MB.
- In `Sweep`, shares of 26, 103 and 412 GB on a node of 2 GB spill 1.06, 1.10 and 1.11 times. The decisions take 0.5, 1.7 and 9.5 s, and the last node ends with 2,048 pieces. Every status of the round lists them all.

A node with room for few Windows still spills many times its share: 19 times with four workers and Windows of 300 MiB in 4 GB, and 45 times with Windows of 1,000 MiB in 8 GB. Before, it was 31 and 97.
The tree keeps a sum for each level, and there none is smaller than a Window.
