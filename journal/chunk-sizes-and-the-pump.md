# Chunk sizes on fast links, and why there is no native pump

## Problem

At 10 and 25 Gbit/s, MPI that is tuned for those links was as fast as treefold or faster. Our benchmark hid that, since its MPI was tuned for 1 Gbit/s.
These are seconds of overhead from a study of `e7ff702b`, on quiet machines of 32 Zen 3 cores. The cases are those of `benchmarks.fast_links`.

| Case | Bare relay in C | In Python | Tuned MPI | treefold | With sizes set by hand | And a lean round in Python | With a pump in C |
|---|---|---|---|---|---|---|---|
| A | 0.057 | 0.076 | 0.08 | 0.41 | 0.20 | 0.17 | 0.16 |
| B | 0.52 | 0.58 | 0.73 | 1.03, 1.22 | 0.83 | 0.72 | 0.63 |
| C | 1.11 | 1.31 | 1.78 | 1.76 | 1.63 | no gain | 1.23 |
| D | under 2.30 | | 2.32 | 2.85 | | | 2.68 |
| E | 3.2, by arithmetic | | | 4.41 | | | |

The sizes set by hand included larger blocks and no copy of a worker's first leaf. By itself, a larger chunk in the round took A from 0.40 to 0.35, and larger frames and blocks took it to 0.31.
The study found no gain in reused threads, warm buffers, a larger window, no hash on the nodes, or no lock on making frames.

**Every figure below, but for the quiet machine's, is from a machine with a load of 35 to 160, whose host took up to half of its processors.** A took 3 s there, and the bare relay 0.4. They show directions, and no aim was confirmed.

## Measuring the link

Chunks were sized by the last broadcast's rate, which small chunks keep low. At 10 Gbit/s on the busy machine they fell from 128 KiB to 32 within a few calls.

| Measure | At 1 Gbit/s, MB/s | At 10 Gbit/s | Outcome |
|---|---|---|---|
| The broadcast's own | | About 15 | It locks itself in. |
| TCP's delivery rate, the median of a call | 49 to 2,117 | 821 to 2,371 | Rejected. It sees a shaper's bursts. |
| Bytes acknowledged over TCP's busy time, for one of two connections | 39 to 55 | 37 to 544 | Chosen. It never overstated the link. |
| The interface's stated speed | | | Not built. It knows nothing of shapers or the path. |

A busy machine acknowledges late, so the chosen measure is too low there. It therefore falls only after a call in which the link was mostly in use.
It needs a call that sends over 8 MiB, so a cluster's first such call has the old sizes, and so have jobs whose inputs stay small.
It sets only sizes. Other decisions keep the broadcast's rate, which says better how long a transfer will take.

Each change by itself in A, with switches that alternated on one cluster. These are medians of two calls, and the single calls of a second cluster:

| | A node's processor seconds | Overhead, s |
|---|---|---|
| Before | 1.19; 1.15 | 3.0; 2.8 |
| Frames of 1 MiB in the broadcast | 1.06; 0.92 | 2.6; 3.4 |
| Chunks of 512 KiB in the round | 0.61; 1.29 | 1.9; 3.2 |
| Both | 0.52; 0.71 | 1.3; 2.1 |
| Both, and no trial of shifted copies | ; 0.53 | ; 1.9 |
| Both, and blocks of 2 MiB | 0.88; 0.66 | 2.0; 1.9 |
| Both, no trial, and own partials added inside the round (first with blocks of 2 MiB) | 0.60; 1.11 | 1.6; 2.8 |

As built, A took 0.90 s (0.64 to 3.50) for 2.42 (1.89 to 3.00), in six calls on a cluster each. The round fell from 1.2 s to 0.2 over those calls, as the measure rose.
Before the measure was kept from falling, two such pairs gave 3.47 for 4.04, and 3.45 for 3.74.
On one cluster each, a third run gave 1.46 (0.87 to 1.79) for treefold, 0.78 for MPI's reduce-scatter and 0.35 for the bare relay.
At 1 Gbit/s on four nodes, where the round's chunks double, two pairs gave 0.46 and 0.50 for 1.13 and 0.89, with a floor of 0.32. That shows no loss, and the rest is the machine.

Blocks keep their size: larger ones showed no gain once frames were large, and an edit of 1% would resend a tenth of a 20 MB model.
The trial of shifted copies held the GIL for 4% of a node's samples. It now runs only if one of two sampled stretches agrees. One at the tail alone would have lost a shifted model whose tail was edited.

## The pump

| | In C, with Debian's OpenSSL 3.0 | In Python, with `cryptography` |
|---|---|---|
| AES-GCM on one Zen 4 core, GB/s | 3.0 to 3.2 | 8.5 |
| The bare relay in A, s | 0.42 (0.34-0.57); 0.34 with small records | 0.40 (0.37-0.59) |
| The bare relay in B, s | 1.94 (1.87-2.41) | 2.25 (1.85-2.41) |

`cryptography` exports no cipher to C. A pump would link the system's OpenSSL, so installing would need its headers, and on newer processors that cipher is the slower by far.
Keeping the Python loops as a fallback would mean two data paths to test. So the loops stay in Python, and the study's further gain of 0.1 s in B and 0.4 s in C is forgone.

The lean round was not built either. It needs a connection for each phase of each flow, and cannot resume. With large chunks, a profile of who holds a node's GIL in A was flat:
sending stripes 11%, receiving them 6%, pulling the model 10%, and the node's loop 35%. So a rewrite could gain little, and this machine could not have shown it.

## On a quiet machine

The two versions took turns three times, on 32 idle cores. Each figure is a cluster's median overhead in seconds, from five calls in A and three elsewhere. The host was busy during the first turn of `e7ff702b`.

| Case | `e7ff702b` | `637e1385` | Best MPI | Aim |
|---|---|---|---|---|
| A | 0.47, 0.33, 0.36 | 0.27, 0.24, 0.24 | 0.10 | 0.09 |
| B | 1.84, 1.06, 1.13 | 1.13, 0.80, 0.96 | 0.75 | 0.60 |
| C | 4.03, 1.73, 1.71 | 1.63, 1.70, 1.68 | 1.85 | 1.25 |
| D | 3.03, 2.82, 2.92 | 2.94, 2.77, 2.73 | 2.29 | 2.3 |
| E | 4.49, 4.28, 4.34 | 4.38, 4.41, 4.27 | | 3.5 |
| E with `treefold.elementwise` | | 2.56, 2.52, 2.58 | | Near 2.5 |

**Only the last row meets its aim.** A gains a third and B perhaps a sixth. C, D and E are within a few per cent of where they were.

## Where it could lose

`benchmarks.awkward_links`, with the versions in turn three times on 32 idle Zen 3 cores. First calls are medians, and later ones each turn's median, in seconds of overhead.
Every result had the tree's bits where sampled, and the digests of whole results were the same in both versions.

| Case | First call, `e7ff702b` | Now | Later calls, `e7ff702b` | Now |
|---|---|---|---|---|
| 64 nodes | 6.07 | 2.55 | 1.06, 1.28, 1.23 | 1.26, 1.57, 0.98 |
| That again, with six calls | 7.66 | 2.47 | 1.44, 1.09, 1.05 | 1.02, 1.00, 0.95 |
| Racks | 2.44 | 1.28 | 0.80, 0.88, 0.59 | 0.57, 0.57, 0.49 |
| Delay and loss | 1.87 | 1.18 | 1.45, 0.98, 1.07 | 0.74, 0.85, 0.58 |
| 1,000 arrays | 1.83 | 1.15 | 0.83, 0.80, 0.50 | 0.64, 0.60, 0.51 |
| Two cores | 1.33 | 0.88 | 0.39, 0.38, 0.31 | 0.37, 0.38, 0.33 |
| That again, with six calls | 1.23 | 0.75 | 0.40, 0.39, 0.35 | 0.34, 0.32, 0.32 |
| A busy neighbour | 8.64 | 5.67 | 3.41, 3.55, 2.79 | 3.35, 3.34, 3.16 |
| That again | 7.91 | 5.11 | 3.81, 4.01, 3.24 | 3.49, 3.12, 3.23 |
| Little memory | 1.49 | 1.24 | 0.72, 0.79, 0.57 | 0.64, 0.61, 0.53 |
| One pair of hosts, no throttle | 0.97 | 0.96 | 0.55, 0.55, 0.55 | 0.53, 0.60, 0.57 |

We found no loss beyond the noise. The host held the cores back for 2 to 26 s a turn, so we ran the three doubtful cases again, on another machine.
The comparison is of whole versions, and does not say what the chunks' sizes gave. We did not measure a node's peak in the case with little memory.
With no throttle, a call moves 800 MB in 0.57 s with all its other work, which is 11 Gbit/s.

## Next

- Check that the gauge reaches the 524 MB/s at which a frame has 1 MiB.
- Let the gauge learn within a first call, and from a round. A round's present rate will not do, since it counts chunks of zeros that never travel.
- One connection carries 15 to 17 Gbit/s, so 100 Gbit/s needs six to eight lanes. A relay would open, hash and seal 12.5 GB/s, which by [its profile](fast-links.md#the-limit-is-the-middle-nodes-cores) is about 30 Zen 3 cores.
