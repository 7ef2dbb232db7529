# Rounds of many pieces, and rounds on fast links

## Problem

On 100 machines of 2 cores with 32 sleeping workers each, the result came 1.9 s after the last item in a first call and 1.2 s in a repeat, although the image had only 10 MB.
Steals had left 26 and 14 pieces on a node. The aim was 0.3 s. A node took 0.04, 0.20 and 0.95 s of processor time for a round with 1, 6 and 26 pieces, so the cost was Python's:

- A round handled every chunk of every piece, though a Window of a twenty-fifth leaves nearly all of them blank.
- The planner added up the weights of Windows that lie on each other. Two of them were thus no longer light, and every merge above was shared out, which doubles the peers each time.

## What each change gains

**A sum weighs no more than the bytes that its operands lie within.** Counted from the plans for two layouts that `benchmarks.fake_nodes 100 32 400000` left, with a 10 MB image:

| | 6.7 pieces a node: connections, mean (most); plan, ms | 21.5 pieces | The busiest link with 21.5, in results |
|---|---|---|---|
| Before | 41 (65); 12 | 108 (145); 48 | 1.21 |
| Weights by extent | 11 (19); 7 | 46 (113); 30 | 1.27 |
| Also no sharing out below twice the nodes' mean load | 11 (19); 7 | 25 (37); 25 | 0.96 |

**Blank chunks do not pass between nodes.** A flow names the bytes that are zero in all its pieces, and both ends leave those chunks out. By itself that took a node from 0.95 to 0.37 s, with 26 pieces on each of 10 nodes.
A missing operand still counts as zeros that are really added, since -0.0 + 0.0 is +0.0. The driver gets every chunk, since it counts them.
The plan now depends on where a piece lies. An `fn` that draws numbers may put it elsewhere when it is made anew, so a node checks its pieces against the plan, and stays out if they differ.

**Chunks of 256 KiB for 128 light pieces or more.** Processor time in ms, with both changes above, for 64 nodes of 7.3 pieces on one busy machine:

| Chunks | The median node | The busiest | The driver |
|---|---|---|---|
| 64 KiB, in the cluster's first round | 120 | 238 | 231 |
| 64 KiB | 56 | 103 | 151 |
| **256 KiB** | 37, 44 | 55, 63 | 60, 79 |
| 1 MiB | 47, 57 | 63, 110 | 79, 91 |

By itself the rule took the round below from 0.12-0.14 s to 0.09-0.10. Larger chunks lose, probably since a Window fills only a part of each. We first enlarged chunks by the pieces that a node has, but seven did not reach that rule.

All together, `benchmarks.last_round --nodes 24 --pieces 192 --mb 10 --data strips` took 0.16, 0.30 and 0.10 s, in turn with 0.37, 0.36 and 0.39 before. In the second run the host held the cores back.
On the 100 machines, with the first two changes and with 7.3 and 5.5 pieces a node, the result came **0.48 and 0.47 s** after the last item. The release took 1.09 and 0.74 on the same machines.
That misses the aim. Of it, 0.43 s was the round, which is what led to the third change.

## What we did not build

- **Fewer phases for a small image.** We had blamed the 32 phases for the connections. With the right weights few merges are shared out, and the driver has 8 streams for 23. Dense pieces need their phases to load all links alike.
- **Planning before the last item.** The plan now takes 7 to 20 ms on 100 nodes, and 0.1 s on 1,000. One made earlier would have to guess the last pieces' forms.
  The plan for dialling ahead does guess, and now takes a Window to lie as far into the image as its items lie among all. On fake nodes it foresees 65% of the round's connections at 100 nodes, and 85% at 1,000.
  At 1,000 x 64 the turn of the driver's loop that starts the round still takes 0.3 s on a busy machine.

## Large chunks for a shallow tree

A round of 400 MB on three nodes at 25 Gbit/s took 0.39 s, where the link needs 0.135. As in [the broadcast](fast-links.md), each chunk costs a fixed time in handovers of the GIL.
On four busy cores a node took 0.84-0.91 s of processor time with chunks of 1 MiB, 0.66-0.71 with 2 MiB and 0.51-0.64 with 4 MiB.

Large chunks fill a deep tree late, so a round keeps at least 16 periods. With 400 MB that gives 4 MiB for up to four pieces, 2 MiB for up to eight, and 1 MiB as before beyond.
A node's buffers stay 64 chunks, and within a thirty-second of its memory. So 4 MiB needs nodes of 8 GiB.

`python -m benchmarks.last_round --mb 400`, in seconds: the medians of three runs in turn on a quiet machine of 32 cores. In the very first the host held the cores back.

| Nodes, Gbit/s | 1 MiB | Large chunks |
|---|---|---|
| 3, 25 | 0.85, 0.37, 0.39 | **0.23, 0.23, 0.24** |
| 7, 25 | 1.58, 0.51, 0.50 | 0.44, 0.44, 0.45 |
| 3, 2.5 | 1.38, 1.37, 1.40 | 1.48, 1.48, 1.48 |

The last row is the price. So a link that a broadcast has measured under 4 Gbit/s now keeps 1 MiB. A slow one that has never been measured still pays the 7%.

The aim of 0.18 s is missed. Over runs with all three sizes, 45% of a node's time was the kernel's, 25% Python's, 18% the cipher's and 9% the additions'.
An earlier trial gained 13% by letting a node's threads make frames at once, with chunks of 1 MiB. We have not tried that with large ones.
