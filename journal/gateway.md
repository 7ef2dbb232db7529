# The head as a gateway

## Problem

A caller dials every node. A laptop that could reach only one machine of four used that one.

## Design

The caller proves the key to the head and names a member. The head connects, and from then on copies bytes. Caller and node shake hands through it as usual.
No job code knows of it: the driver already sends each half of the model to one node, and pulls each stripe of the result once.

| Not built | Why |
|---|---|
| The head opens and seals frames, as a driver's `Relay` does | Two ciphers for each byte, and a second path for control messages |
| All nodes' streams in one connection | Heartbeats would wait behind bulk data |
| The head holds the model, or runs the driver | It would need a node's memory, and its loss would end jobs |
| Two threads for each connection, with `splice` | 40 callers of 300 nodes have 12,000 connections. Plain asyncio proved to carry 7 Gbit/s. |

The direct way gets 0.25 s, and then the head is tried. A refusal shows that a node has gone only if it came by the way that had worked: a firewall refuses too, and so does a dead head.
A node that was reached directly is tried so once more, or one that came back during the longer second try would stay behind the head for good.
Each dial of a node that has gone costs the head a handshake. So nodes on demand sign off, and callers stop dialling what a head no longer lists.

## Figures

The aim was at most 1.2 times the direct time. `benchmarks.gateway`, medians and ranges in seconds:

| Job | Machine | Through the head | Directly | Ratio |
|---|---|---|---|---|
| 2 GB and 400 MB, 10 Gbit/s, 6 nodes | 32 quiet cores, 9 runs | 4.13 (3.89-4.63) | 3.81 (3.70-4.03) | 1.08 |
| 200 and 40 MB, 1 Gbit/s, 100 ms, 4 nodes | The same | 7.80 (6.69-9.88) | 7.80 (7.31-9.35) | 1.00 |
| That, before the change below (32c245b8) | The same | 8.08 (7.18-9.60) | 7.31 (7.25-10.32) | 1.11 |
| 50 and 20 MB, a caller at 100 Mbit/s and 30 ms, 32 nodes | 4 busy cores, 3 runs | 11.38 (11.24-11.54) | 11.80 (10.26-12.75) | 0.96 |
| 1 and 1 MB, 16 nodes | 4 busy cores, 9 runs | 0.37 (0.33-0.48) | 0.39 (0.33-0.43) | 0.95 |

The caller sent 2,005 to 2,006 MB for the 2,000 MB model. In sets of three runs, the first row's ratio was 1.06 to 1.19. At 32c245b8 it was 1.04 twice, and 1.72 while the machine was short of processor time.

**A node's TCP sees only the round trip to the head.** Its window of requests was thus too small for a distant caller. The caller now times its way to the head, and says so in its greeting.
By itself that took the broadcast at 100 ms from 5.48 s to 4.98, against 4.8 directly. We had expected a collapse without it, but the least window is large for such a model.
At that delay the reduction takes 1.1 to 4.2 s by either way, which hides the gain in the totals.
