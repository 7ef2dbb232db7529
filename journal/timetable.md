# Hiding a sweep's rounds on hundreds of nodes

## Problem

[On 300 machines](full-size.md#300-machines), waves hid the broadcast, but the one round of their pieces took 30 s. With sections forced it was no better. So jobs on over 128 nodes got no waves, and a stream gained nothing there.

## What was wrong

**The link's rate read 0.4 MB/s for 60,** so the job was never cut. A flow's first window ended with its first bytes, and deep in a tree that window is all waiting.
A window must last for 16 chunks at the usual rate, so that false rate also put off the next measure. Now a window in which a flow begins counts only if it has carried 16 chunks, and any window ends once it has.
On 300 machines the rate then read 29 to 63 MB/s from the first second on.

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

## Decision

- **The waves have a section of their own,** of at most a quarter of the items. Its long round runs early.
- **Each section is due** when it would end if all nodes shared it evenly, plus a fifth of the time that the later ones take, plus one piece's transfer. The times come from the forecast that stealing uses.
  A node is dealt the longest span that fits, and gives back what proves not to. It cuts at the roundest index, and spans come from the shortest free one that will do. So costly shots make about two pieces a node, where [an earlier trial](full-size.md#100-machines) made slivers.
- **The last round is planned for the part of the image that it covers,** with smaller chunks and less load on one node, and its peers are dialled ahead.

Eight simulated jobs on 16 to 40 nodes, with costly shots nowhere, early, late or in two places. A plain call takes 22 to 28 s over the ideal, or 206 in all. Sums within about 5 of each other are alike.

| Seconds over the ideal | In all | The worst | The user's job on 37 nodes |
|---|---|---|---|
| Waves and sections, as they were | 132 | 30.0 | 24.6 |
| A timetable with a third as slack, and no section for the waves | not all run | | 16.3 |
| Due at a fifth, late at a third, the waves' section and the smaller rounds | 87 | 15.1 | 9.2 |
| Due and late at an eighth; at a sixteenth | 90; 89 | 15.9; 17.1 | 8.8; 10.1 |
| Both at a fifth, with one and a half transfers | 83 | 15.1 | 9.2 |
| That, with half as much sharing out of light merges, which saves connections | 89 | 15.2 | 9.5 |
| **One transfer, and taking back in the last section too** | 93 | 18.3 | 9.8 |

We chose the last row against the simulator. On 300 machines the row before it left one node mapping alone for 5 s, and took 0.64 floors where the last took 0.55.
That node had probably been dealt an older section's items after its span of the last. Stealing would have left it several pieces, and so did not pay.

Without the margin of a quarter before a node is late, the forecast's noise passed the same span round four nodes.

At 16 x 2 the job is all waves, so only the rounds' plan changes. In three alternating runs an aperture of 0.2 took 0.61, 0.43 and 0.43 floors, for 0.50, 0.54 and 0.45 before. The 0.61 and the 0.54 met a busy host.
An aperture of 0.1 took 0.34, 0.34 and 0.31, for 0.33, 0.36 and 0.32. The aims of 0.4 and 0.3 are still missed.

## The plain call keeps its one round

Its caller may hold only two results, so it can have only two sections. a7bbc949 cut the root in two once the nodes' first Windows showed a sweep, and items had to move anyway.

| Seconds over the ideal, with the costly shots at | 0.37, the user's job | 0.1 | 0.2 and 0.6 | 0.55 |
|---|---|---|---|---|
| One round | 26.7 | 27.3 | 28.1 | 27.2 |
| Two sections | **31.8** | 22.1 | 27.2 | 21.2 |
| The last section's share of the items | 0.13 | 0.44 | 0.18 | 0.29 |

It gains where the tree's second half is long. The user's is short, and each node already had 77 s of work, so small errors of the forecast kept moving items: 10 pieces a node for 3.7.
That trial had no margin for noise. With one it may pay, but it would save about 4% of the job for twice the partials, and we stopped there.

## What is left

See [the runs on 300 machines](full-size.md#with-the-timetable).
