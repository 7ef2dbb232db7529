# Calls other than the plain one, on 300 nodes

## Problem

At dd314aff, on 300 machines of two cores with 32 workers each, `benchmarks.every_call` took these times. Each call had a new caller, and so cold workers.

| Plain | `out=` | Live values and two sums | `imap` | A program | A cached function |
|---|---|---|---|---|---|
| 19.4 s (warm: 12.6) | 37.7 | 37.5 | 26.0 | 20.6 | 18.2 |

The main job took 191.6 s with `checkpoint=`, and 140 without.

With the changes below, and others to the caller's loop, 518c2d84 took these times on other such machines, one run each. But for the live values and the checkpoint, one caller made the calls in turn, so the workers were warm.

| | Plain | `out=` | `imap` | A program | Live values and two sums | The main job with a checkpoint |
|---|---|---|---|---|---|---|
| Seconds | 12.3 (cold: 20.5) | 12.2 | 14.2 | 17.2 | 33.6; 32.0 | 163.8 |
| Times the plain call | | 1.0 | 1.15 | 1.4 | Not measured | 1.17 |
| Aim | | 1.3 | 1.3 | 1.3 | 2 | 1.1 |

That was the program's first call, which knew no costs: 24% of its map was the wait for the longest items, as in the cold plain call. On two local nodes of 32 workers a second call took 9.1 s for 9.3.

The local figures below are from four cores of a machine at a load of 100 to 250, one run each unless they say otherwise.

## A checkpoint: the cost was on the nodes

We expected the saver or the sections' rounds. But the mean worker spent 35 s between tasks, and each shot 64 ms beyond its sleep. Four local nodes of 32 workers showed the same.

| Change | Measure | Before | After |
|---|---|---|---|
| [No walks of tracers' pages](bugs/tracers-filled-the-nodes-loop.md) | The walks' share of a node's profile | 87% | None |
| | 3,072 items on four nodes: the call; the nodes' processor time, s | 59.8; 83 | 42.1; 20 |
| A worker no longer takes its tracer for a program that `fn` has left | Stops at system calls in a task | 61 | 25 |
| | Worker and tracer, ms an item (4.7 without a checkpoint) | 13.0 | 9.8 |
| A new worker reads its libraries before the tracer starts | Worker and tracer until the first job ends, ms (45 without) | 246 | 175 |

Of those 175 ms, 54 now pass while the inputs travel. What is left costs little with a core for each worker. With 32 workers on two cores it is about 2 s at the start, and 1% of each shot.
Most of the 25 stops are two listings of the worker's descriptors.

### What stands in the way

In the call of 163.8 s, nearly all nodes had no items for about 12 s, from 105 s on. The report calls that "between tasks", since it counts no wait for items during a round. We first blamed the tracer's stops.

The simulator shows such a pause after the costly shots. Sections are dealt two waves ahead of what is known, so five or six are sized for costly shots and hold cheap ones.
Each takes a round of 3 to 4 s, however short it is, since its Windows are as wide. Soon eight are open, and no more are dealt.

| Option, in three simulated jobs of about 75 workers | Seconds over the ideal |
|---|---|
| As it was | 49.9, 50.8, 44.5; the first took 39.5 with no checkpoint |
| Sections that wait for the saver have a limit of their own | 49.9, 53.0, 44.5 |
| The section being dealt is measured again each second | No change |
| [A section is cut by its whole cost](bugs/costly-items-held-a-section-for-over-a-minute.md), which was kept for the promise's sake | 50.9, 45.2, 45.0 |
| Siblings that both wait for a round are joined | Not built. By one trace it would save three rounds of nine. |

## `out=`: each writer asked every node in turn

The 20 MB made 20 boxes. So 20 nodes each dialled 299 others and pulled 1,030 pieces one after another, which took 21 s. The striped round took 1.4.

| Option | Verdict |
|---|---|
| Smaller boxes, so that all nodes write | Not built. The time goes by the pieces that touch a box, and not by its size. |
| Dial and pull ahead, several at a time | Not built. It would be 90,000 handshakes at once for a larger result, and could not be tried at that size. |
| **Stripe it, and let the caller write** | Built, from 32 nodes on, for at most 4 MB a node and a quarter of the caller's memory. The caller gets and writes 4 MB in about the 70 ms that each node cost a writer. |

On 48 local nodes, with no latency, the round went only from 2.1 to 1.6 s. A larger result whose pieces all overlap still has each writer dial every node. That has not been timed.

## `imap`: rounds had taken over

The caller's profile showed most runs coming by rounds, one at a time. Four threads made all pulls, and each first pull from a node is a handshake that waits for the GIL many times.
A pull's 2 s began when it was queued. So one was soon overdue, which stopped all pulls for 10 s, and then for 20.

| Change | Gain |
|---|---|
| A thread for each node, up to 32 | With the next two, on 30 nodes of 6 workers and 2 ms added to each status: a pull took 0.16 and 0.08 s, against 0.38 and 0.39 in turn. The calls took as long as before, since no pull was overdue in either. |
| The first pause is 0.5 s and grows fourfold, and is forgotten after 128 good pulls | Not timed by itself |
| A tenth of a second of the link may be on its way, where that is more than 1 MiB | Not timed by itself |

On 40 nodes that shared their cores with the caller, pulls were overdue and `imap` took 1.35 to 1.6 times a plain call. More threads alone did not help there, since the caller lacked a core.

## Live values

A worker's first build costs it 50 ms and its tracer, a new Python, 60 more. Its node asked the caller only three or four questions.
The caller's profile had 27% in decoding control messages, which did not show on local nodes. With [statuses hidden from the collector](the-callers-loop.md), timers on 300 nodes gave 2% during the build.

The build still takes 21 s there, and the caller spends under a tenth of that on answers. One node of 32 workers on two local cores takes about 11 s for all three jobs, so the rest is probably those machines' slower cores. That is not shown.
Each build whose checks had taken 10 ms also asked a question that held only those times, for the report: 17,000 for 38,400 items. They now go with the task's result, and no build waits for an answer. That has not been timed.
