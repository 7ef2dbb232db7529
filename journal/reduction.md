# The reduction's shape

## Problem

The tree fixes which values are merged, but not where. Sending whole partials up it costs one transfer a level: the bare prototype measured 5.3
transfers at 16 nodes and 10.4 at 293. Spark's `treeReduce` brings three to five partials into the driver. MPI's fast reductions (a pipelined
chain, or Rabenseifner's halving) reach one transfer, but group by rank, so their bits follow the cluster.

For an elementwise `op`, each chunk can follow the same tree on different nodes. The prototype: pipelined but not striped 4.2; striped with free
flows 1.24 to 1.63; striped with each node's flows in step 1.10. We built the last, and whole rounds for every other `op`, from one planner.

## Where we differ from the design

- The bit that picks a merge's node is the merge's *depth* modulo b, not its level. Along any path depths are consecutive, so an irregular tiling
  never uses one bit twice in a row.
- There is no scratch partial. A flow's thread computes each chunk as it sends it, and Windows are rendered chunk by chunk.
- A round that is planned again skips the chunks that the driver has. They are the same bits whichever pieces made them.

## Chunks and periods

Seconds for the round at 16x2, 40 MB, floor 0.32 s; three runs each:

| Chunk, period, lead | Round |
|---|---|
| **128 KiB, 16, two periods** | 0.39 to 0.41 |
| 128 KiB, 16, one period | 0.39 to 0.41 |
| 64 KiB, 16, two | 0.45 to 0.48 |
| 64 KiB, 8, two | 0.46 to 0.59 |

We had expected smaller chunks to win, by filling the pipeline sooner. Python's cost for each chunk outweighs that.

## Too many flows into the driver

The root arrives in up to 32 flows. In namespaces that was harmless. On 32 separate machines 20 to 50% of their bytes were retransmitted, heartbeats
were lost in the same queue, and 4 runs of 7 suspected healthy nodes. Linear retransmission timeouts did not help (6 of 7 rounds planned again). A small
receive buffer helped at an MTU of 9,000. The driver now hands out turns: a flow says that its chunk is ready and sends it when told, with 2 MB or
three chunks in flight. Turns go only to chunks that are ready, so they cannot deadlock with the rule that keeps flows in step.

A single piece also travels in four flows, because one connection moves less than a fast link or loopback can.
