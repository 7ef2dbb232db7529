# One partial a node, or busy cores

These were the first rules. [Busy cores](busy-cores.md) has those that replaced them.

## Problem

A node can combine only whole subtrees. One subtree a node gives 98% busy cores for 1.2 million items on 300 nodes, but 51%
for 1.25 million, and real costs are uneven. Equal ranges, as ReproRed ships them, keep every core busy and cost 2,088 partials,
835 GB at the target. ReproRed's values are 8 bytes, so it can afford that. Dask and Ray balance by stealing single tasks, and
move whatever partials that implies. MPI programs split equally: on our skewed job that was 21% busy and took 42.8 s, for 8 s of math.

## What we do

Start with one span a node, halved where nodes would be idle, which is free. A node that has nothing left to start takes a span
from the tail of a node that would finish more than 5% after the *balanced* time. Nobody asks the victim: if it had already begun
those items, they are a spare copy.

## What a cut costs: our first guess was wrong

The baseline charged a cut one transfer, for the thief's further piece. On the main job with a user's `op`, or on a cold
machine, one node would be 0.35 s late, one item was stolen, and the round took 1.05 s instead of 0.39 s (whole: 2.4 to 3.5 s
instead of 1.77 s). Taking one item of sixteen leaves the *victim* with four pieces. So a cut is now priced by the pieces of both,
against the most that any node already has, since nodes send in parallel. Three sizes are tried, because a larger cut can be cheaper.

A thief must have a free worker, or have finished a task. Without that rule, a node that had just begun two 60 s items looked nearly
free, took the items of a neighbour that was 50 ms behind, and gave them back a second later. A fault test saw the items start twice.

## How much to take

We ran `steal` alone, without a network, at 16x2 with a transfer of 0.34 s. Skewed costs are log-normal for each of 32
clusters, times log-normal for each item, with a mean of 0.25 s; eight seeds. Wall seconds and share busy:

| Size of a cut, and lateness allowed | 1,025 even | 1,024 skewed | 4,096 skewed | Pieces a node, last column |
|---|---|---|---|---|
| Nearest power of two, 5% | 9.80, 96% | 14.5, 67% | 37.6, 90% | 4.5 |
| **Power of two below, 5%** | 9.91, 96% | 14.4, 69% | 37.4, 91% | 4.8 |
| Power of two below, 3% | 9.91, 96% | 14.4, 69% | 37.3, 93% | 5.1 |
| 0.7 of that, 5% | 10.0, 97% | 14.6, 68% | 37.4, 92% | 5.1 |

Wall time is flat: what finer cuts gain in the map they lose in the round. With free transfers the 1,024-item job was still only
69% busy. There single items take up to half of the job, and a hot cluster at the back of a node's span is not discovered until
the node gets there. A central queue reaches 96% on the benchmark's seed, at the price of a partial for nearly every item.

## Not tried

Merging finished pieces across nodes while the map still runs would hide most of those further transfers, about 2 s of the
skewed job's wall time. It needs rounds over parts of the tree, and pieces that are spread over nodes stripe by stripe.
