# The broadcast's shape

## Problem

2 GB to 300 nodes is 480 s from the driver alone at 10 Gbit/s, and 1.6 s at the floor. Measured on our test bed at 16 nodes, whole
job over the floor: `ray.put` 20 (every node pulls from the driver), Dask's broadcast 9 (whole objects, in rounds), Spark's swarm 7,
Open MPI's default 4.6, and Open MPI with a hand-chosen pipeline 1.2. That pipeline is a chain, so one slow node holds up all behind it.

A bare prototype, before this code, gave these multiples of the broadcast's own floor at 16 nodes: one binary tree 2.1 to 2.8, a chain
1.05, two interleaved trees 1.06 to 1.20. On 32 separate machines the chain was 1.24 to 1.37 and two trees 1.13 to 1.17. So: two trees,
as in NCCL and in Sanders, Speck and Träff. With encryption and hashing we measure 1.76 s for a floor of 1.6 s, of which 0.07 s is TCP/IP headers.

## Repair: we left the design here

The design had only a dead relay's children move, each finding a source that cannot depend on it. Two things spoke against it.

- Moving two orphans up gives their grandparent three children, and everyone below it runs at two thirds of the rate.
- Two jobs share one fetch of a block. If their trees differ, A can wait for B in one job while B waits for A in the other.

Instead the trees are a pure function of the healthy nodes: two heaps, in rising and in falling order of node id. After a loss the
driver computes them again and tells whoever has a new source. A source always precedes its receiver in an order that all jobs share, so
no cycle can form, and nobody has more than two children. Many nodes move, but moving is cheap: a node reads what it has asked for and
directs its next request elsewhere. The design's fear, 300 nodes running to the driver, cannot happen, because nodes do not choose.

A source that lacks a chunk answers "later" after 0.1 s. That is the keep-alive, and it also frees the chunk for another job, whose
driver may not be the one that is paused.

## Slow links

Receivers count the time that their source was starved. A node that crawls *unstarved* in both trees has a slow link, and stops relaying.
Three things were wrong in the baseline:

- With a slow root, the other tree was over before the first measuring window, so there was no usual rate to compare with, and the job took
  4.9 times as long. A tree's first window may now be short.
- One window of one flow was enough to blame a source. TCP's recovery from a lost packet looks the same, and so does a second job that fetches
  the same blocks. Two drivers then sent up to 1.4 models. Now it takes two windows, and borrowed chunks count.
- A cold relay fetched in its own order while its warm children waited for a 1% edit: 6.6 s instead of 0.2 s. It now fetches first what they ask for.

## Chunks, and a failed guess

At 16x2 with a 200 MB model, the broadcast took 2.56 to 2.71 s with chunks of 32 KiB, 1.84 to 1.87 s with 64 KiB, 1.76 to 1.79 s with 128 KiB and
1.75 to 1.83 s with 256 KiB. Each chunk costs a node several handovers of the GIL. At 32x1, 128 KiB took 1.87 to 1.91 s, so we took 256 KiB.

Larger chunks made leaving a slow source slower, since a node first reads the 12 chunks that it has asked for. With a slow relay the broadcast
took 2.6 to 2.8 s and the job up to 1.41 times its healthy time. Asking for 6 at a time gave 2.4 to 2.6 s and up to 1.34 (on another machine), and
changed nothing at 1 or 10 Gbit/s. The price is that a link with a long round trip carries only six chunks a trip in each tree.

Arrival times showed the last node 50 to 70 ms behind the driver, about 15 ms a hop. We guessed that the driver's two flows drift apart, since a
relay cannot make up for a late tree. Keeping them in step (commit 2fc57e1) gave 1.77 to 1.79 s against 1.76 to 1.78 s, so we removed it. The lag
builds in the first tenth of the transfer and then stays, which fits the links' 20 ms queues.
