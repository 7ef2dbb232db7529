# The striped round's streams

## Problem

In 874b21c each flow had a connection and two threads, and each chunk a frame. So a further piece was dear: 8 MB in 26 pieces on seven nodes took 0.76 to 1.06 s over
loopback, for bytes that take a hundredth of that. It cancelled what better placement gained, and forty users gave a node 762 threads.

Figures are medians from `python -m benchmarks.last_round`, on a machine that had much other load. Take them as ratios.

## Decision

All flows to one peer share a stream. Its thread makes whichever chunks have their operands, lowest first, and sends them in one frame.
The node's lowest unsent chunk and its operands may always move, so no limit on buffers can make nodes wait in a circle. The ledger counts those buffers.

| 8 MB in 26 pieces, seven nodes, loopback | Seconds |
|---|---|
| 874b21c | 0.76-0.99 |
| Prototypes: only larger chunks, of 128 KiB; of 512 KiB | 0.31-0.40; 0.10-0.11 |
| Streams, the new planner and chunks of 128 KiB | 0.36 |
| One thread makes frames at a time | 0.29 |
| Larger frames | 0.22-0.24 |
| Chunks of 512 KiB | 0.15 |
| As it is, with chunks of 256 KiB: on a quieter machine; on an overloaded one | 0.11; 0.21-0.23 |

What remains is mostly the GIL: every call of numpy hands it over.

- **Chunks grow with the square of the busiest link's load.** Large chunks fill a slow pipeline late, but a link with four results to carry is busy from the start.
  We first counted flows too, to save processor time on Windows. That took 128 strips at 100 Mbit/s from 2.26 s to 2.86.
- **Frames and the lead follow the rate** at which the node has received: 5 ms and 0.1 s of it. Our first frames grew by how long a send took, which measures the
  socket's buffer and not the link. A fixed lead of 32 MB took 1.17 s for 0.98 (16 nodes, 10 MB, 100 Mbit/s), so flows must still keep in step.
- **Only large chunks are paced.** A turn costs a round trip through two full queues. With chunks of 32 KiB it took that round from 1.08 s to 1.35, and the lead bounds their bytes anyway.
  Paced frames take all that is ready, and the window is 2 MiB or twice what fills the link's delay. With the caller 40 ms away, 4 MB on 24 machines take 0.18 s, as they do with no delay.
- **Zeros do not travel,** in blocks of 256 bytes. With 64 scattered Windows on seven nodes, that and the planner took the busiest link from 2.4 results to 1.1.
- **Chunks travel in a stride** of the golden section. On 300 machines, Windows that were thin strips made rounds of 10.9 and 14.6 s for a limit of 6.4, although no node
  received a third of a result. In order, only one strip's few nodes work at a time. On the test bed, 128 strips on 16 nodes went from 2.51 s to 2.26, for a limit of 1.6.

| On slower links, seconds | One transfer | 874b21c | Streams |
|---|---|---|---|
| 8 MB in 26 pieces, 7 nodes, 400 Mbit/s | 0.16 | 1.26 | 0.81 |
| 20 MB, 8 nodes each robbed of its last item, 500 Mbit/s | 0.32 | 1.24 | 0.88 |
| 400 MB, 3 nodes, 10 Gbit/s | 0.32 | 0.43 | 0.44 |
| 10 MB, 16 nodes, 100 Mbit/s | 0.80 | 1.02 | 0.98 |
| The same at 200 Mbit/s, with three or four runnable threads a core | 0.40 | 0.54-0.61 | **0.66-0.86** |

The last row is a loss. With one flow to a peer, a chunk costs a node about 40% more processor time than it did, spread over many small steps. The lead, the size of
frames, the lock and the least time-out each made no clear difference. Least chunks of 64 KiB in place of 32 win a part of it back, and we took them:

| 16 nodes, overloaded machine | 874b21c | 32 KiB | 64 KiB |
|---|---|---|---|
| 4 MB at 500 Mbit/s | 0.24 | 0.24 | 0.20 |
| 10 MB at 200 Mbit/s | 0.54 | 0.64 | 0.60 |
| 4 MB at 50 Mbit/s | 0.89 | 0.86 | 0.94 |

## Why 1% loss tripled the round

A request, a small chunk and a stream's end are each the last packet of a burst. TCP finds such a loss only by its timer, which waits 200 ms at least, and in a
pipeline those waits add up. 16 nodes, 4 MB, 500 Mbit/s; 0.15 s without loss:

| | Seconds |
|---|---|
| 874b21c | 0.95 |
| Streams | 0.33-0.52 |
| Streams, and a tiny frame after each burst to reveal the loss (d0ec389) | 0.36-0.52 |
| Streams, and a least time-out of 10 ms | 0.21 |

The tiny frame was our guess, and gained nothing; it did not cover requests or orders. Connections now set a least time-out of 20 ms, which needs Linux 6.15.

## Compression was tried and is not used

64fa06f put the broadcast's codec on each frame. A sum of sine waves, 40 MB at 500 Mbit/s, went from 0.72 s to 0.22. But the demo's migrated image shrinks only 1.2 times,
and Gaussian noise not at all; we did not measure a Devito gradient. That would still be a second of the main job's round at 500 Mbit/s.

It was taken out for another reason. A fault check waits until the caller has received part of a result of constant arrays, and then kills a node. Compressed, those
bytes never come, so the check no longer fired. To bring it back, give such checks noise first.
