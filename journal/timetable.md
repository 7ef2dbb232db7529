# Hiding a sweep's rounds on hundreds of nodes

## Problem

[On 300 machines](full-size.md#300-machines), waves hid the broadcast, but the one round of their pieces took 30 s. With sections forced it was no better. So jobs on over 128 nodes got no waves, and a stream gained nothing there.

## What was wrong

**The link's rate read 0.4 MB/s for 60,** so the job was never cut. A flow's first window ended with its first bytes, and deep in a tree that window is all waiting.
A window must last for 16 chunks at the usual rate, so that false rate also put off the next measure. Now a window in which a flow begins counts only if it has carried 16 chunks, and any window ends once it has.
On 300 machines the rate then read 33 to 62 MB/s from the first second on.

**The round was not slow for a few overloaded nodes.** We suspected that all waves' pieces lie in one strip, so that its owners each receive hundreds. But a node owns every 32nd chunk of the whole image, and no strip.
`python -m simulator.sweeps` gives pieces the bytes and extents of real Windows. The real planner's round for 300 nodes, with no sections:

| For each node, mean (most) | Plain | With waves |
|---|---|---|
| Pieces | 4.9 | 12.7 |
| MB received | 170 (326) | 417 (573) |
| MB of chunks that it packs or unpacks, with their zeros | 620 (1,140) | 1,690 (2,210) |
| Connections that it opens | 11 (23) | 38 (77) |

So bytes explain 9 s of the 30. Our second guess was the zeros, but to read, pack, unpack and add 1 MiB takes 0.23 ms, or half a second for the busiest node.
That leaves the 11,000 connections that open at once, and buffers of less than a chunk for each. We did not tell those apart. No round has that many now.

**Costly shots held the first section to the end.** The dealer gave 2,048 of them to one node, which is 384 s of work, and nothing is stolen until all is dealt. In the simulator that section's round, with all the waves' pieces, came last and took 15 s.
