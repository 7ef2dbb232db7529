# Summing into storage

## Problem

The whole result had to land in the caller, so a volume of 192 GB raised `OutOfMemory`. Forty angle gathers of 1.5 GB, with 4.5 s of math on four nodes at 1 Gbit/s,
took 22 s to reach Zarr, and 41 to 56 s on nodes of 1 GB. Tiled by hand they took 5.5.

Timings below are one to three runs on three or four cores of a machine at a load of 75 to 130. They rank the options, and no more. The manual has the figures from a quiet one.

## What stores promise

Tried on local folders and a mock of S3:

- Two writers in one chunk or shard lost data in over 20 of 30 runs.
- A paused writer overwrote a later call's chunk, even after the array was made anew. No check before the write can stop that.
- Zarr deletes a chunk that compares equal to the fill value, which loses complex -0.0. It casts silently, and never syncs. A missing chunk reads as fill.
- A Zarr handle writes back all the attributes that it has cached, so a mark that only the store has is erased by the user's next one.

## The round

| Option | Verdict |
|---|---|
| Send a striped round's chunks to writers | Not built. Its chunks are ranges of bytes, in an order that spreads neighbours out. A shard of `(angles, 4, x, z)` has parts all over the array, so a writer would hold nearly all its shards at once. |
| Stripe by shards, with merges along the tree | Not built. The planner sees only a piece's first and last byte, and for gathers those are the whole array. A shard is also far too large for the round's buffers. |
| Write during the map | Not built. Any later item may touch any cell, so a staged shard would have to be read back as an operand, through a codec that may be lossy. |
| **One writer pulls each box's operands, and sums them** | Built. It needs no flow control, and no change to how pieces are made or found. |

A *box* is whole shards, up to 16 MB. Each node first says which boxes its pieces touch, and a box goes to the node with most of it. The same request serves every other target:
the node then sends the sum, so the caller's link carries the result once. Dense pieces cost each node one result on the wire, as in a striped round, but every node dials every other. That has run on only a few nodes.

A box is summed by the whole array's tiles. Packing its elements first would be quicker for thin shards, but which of two NaNs survives depends on the place in numpy's loop.

A box stays staged across rounds unless a piece that touches it has been made anew, by the rule that a striped round has for blank bytes.

## Publishing

Nodes encode a unit with Zarr into a store in memory, and write the bytes to a file of a new name. We first meant to give each attempt a Zarr folder of its own, but Zarr makes folders, so a late writer would have left one behind.
Now it meets `ENOENT`. Every change that the caller makes is a rename to or from the stage, deletions and metadata too. So a later call that sweeps the stage also fences the earlier caller, where locks do not reach.

Other targets are staged in a file with no name, which needs no sweep. Uploads in parts, which would let nodes write to S3, are not built.

An independent check found three ways for a failed call to look finished. Two calls on one target that was no folder both succeeded, with half of each. A tuple's first array was unmarked while its second was old.
And the user's handle erased the mark. It also found that a submitted job's timeout broke publishing off. All four have tests. Two *processes* that write one memory map or HDF5 file are still not noticed.

## A disk that hangs

At first another node took over a box that was overdue. The simulator hung within 300 seeds, where the only holder's disk was the stuck one. Now a node gives up a write after an allowance, and the caller stages that node's boxes, as for one that lacks the folder.
It is tried again ever more seldom, since the fault may have been the shared store's. That also removed the second attempts.

## Sums that outgrow a node

With the round alone, the gathers took 8 to 13 s on nodes of 2 GB, and 49 to 61 s on 1 GB. Each level of the tree added from disk to disk. Each row adds to the one above:

| Change | Gathers on 1 GB, s |
|---|---|
| Large sums stay apart unless an add saves a quarter | 18 |
| The same with an eighth, or two fifths | 15 to 21. Only 250 MB a node was spilled: the time went to workers that were ended for room, and compiled their kernel again. |
| Sums are spilled before workers are ended, and while they map | 10 to 13 |

A form's blank bytes cannot tell what an add would save. So each MiB of the dense form has one fixed place, and a sum lists those that it covers.
A cap on size alone was not built: lines that overlap fifty others would have filled the disk with fifty results.

A result of 8 GB on four nodes of 1 GB still took 45 to 55 s, and spilled 19 to 24 GB. We blamed the threshold, and tried a sixth, a quarter and two fifths, with two thirds for operands that do not fit in memory. Nothing moved.
We then blamed the leaves that workers hold, but with a quarter of those, nodes of 4 GB still spilled twice the result.
There the cause was the rule for fetched values, which keeps room for two more partials: once memory was full, every add was written straight to disk. Without it such a node spills 1.26 times its share (one run each).
Nodes of 1 GB still spill 2.4 times, since four lines and their sum do not fit beside the worker.

**The aim of 70% of the disk is missed**, and the 40 GB have not run for want of disk. Scaled to 10 GB on eight nodes of 1 GB, a quiet machine gave 8%. What does not fit on the nodes is written twice and read twice, once for its digest, and sums that overlap by a third are kept so. Where the nodes' own disk is the store's, that alone bounds it near 40%.
Only writing during the map would do. [Later work](large-sums.md) found why nodes spilled so much, and changed these thresholds.

## Not built

- `initial=` and `checkpoint=` go through the caller.
- A target that refuses writes without saying so, such as a JAX array or a netCDF variable opened to read, fails only when it is published.
