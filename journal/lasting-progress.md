# Lasting progress between two losses

## Problem

On 1,050 nodes with a machine of seven paused every 8 s, a plain call took 116 s and ended only with the faults. A stream had not ended 44 s after them, though all its items were mapped.
On 300 machines, a loss in the main job's last round left the links idle while its items were mapped again. The aims were three times the healthy call, and 0.85 floors with 30 machines lost.

## Why they did not end

We took it that a broken round is repeated whole. But rounds already kept their chunks wherever a lost piece had a replica.
`python -m simulator.late_losses paused --shows 1` showed why that never helped. On 1,050 nodes, with 5 s to notice a loss, it took 54 s in 9 rounds.

1. **Replicas lay on the machine of their source.** A piece went to its sibling's node, and a machine's nodes are neighbours in the tree. One loss took 366 items while 96% had a replica.
2. **An idle node left about two waves of items uncopied,** unless the last round was running. One long item among them cost 4 s, and voided the chunks that it touched.
3. **Guarding began only at the second loss,** and a look later. A look is 2 s on 1,000 nodes.
4. **One loss counted as two restarts,** a time-out and then the verdict. So the goal was cut into sections at once, which dropped its chunks, and those took a round each in turn.
5. **A machine's nodes are counted lost a moment apart,** and each had the round planned again.

**The stream did not hang.** On 280 simulated nodes, with 30 s to notice a loss and faults until 120 s, it ended at 166 s. The last machine was noticed at 146 s, and six sections then took a round each.
That fits the 44 s. We have no trace of the real call. Separate machines later showed [a further cause](#waves).

## Options

| Option | Verdict |
|---|---|
| **Replicas that count,** by mending the five above | Built. It needs no new mechanism. |
| **Go on where the lost pieces were blank** | Built, in about 70 lines |
| Keep chunks if a digest proves the new piece equal | Not built. Lost items are shared among many nodes, so their sum would first have to meet on one, which takes a transfer. It saves half a round on average. |
| Sections as soon as losses recur | That was the fourth cause. It is now for rounds that two losses have left with no more than before, and for nodes that hardly outlive a copy. |
| Merge complete subtrees by copies, level after level | Not built. Ten levels, each of a copy, a status and a decision, would take longer than the gap between losses. |
| Leave a round standing without one node | Not built. Every node merges some phases of its ancestors, and flows advance together. |

So none of `spares`, `early_delivery` and `sending_ahead` could go. The first is the cure, the second is the only way on [short-lived nodes](churn.md#what-each-further-rule-gains), and the third shortens healthy rounds.

## A round without the lost pieces

A lost piece is planned as a piece of zeros on its neighbour's node, so the planner is unchanged, and -0.0 + 0.0 is really added. No chunk that it touches travels, even in part, so no float flag comes of a sum that the tree lacks.
The header is among those, so the round ends without a value. The next one keeps only what is blank in the new pieces too, by the rule that already kept two attempts apart.

It runs only if both the chunks to come and the lost items take longer than a round's start. Results with side values have none, since the root's size would change.
We also drove the planner, the nodes' rounds and the collector through 400 random series of losses, with absent pieces, NaN payloads, overflows and second attempts that differ. All had the loop's bits and warnings, and 123 kept chunks.

Seconds from the last round's start, on the same code with and without these changes:

| Job | No further loss | Without | With |
|---|---|---|---|
| Test bed: 12 nodes, 40 Mbit/s, 30 MB, shots of 3 s, a pause 1.5 s in; four victims | 6.5 | 10.3 to 10.7 | 7.5 to 7.9 |
| Simulated main job, 60 nodes, its first loss; mean of eight victims | 7.5 | 19.1 | 16.7 |
| The same after five losses | 10.6 without, 10.9 with | 14.9, at worst 17.9 | 12.8, at worst 13.4 |

The first row is `python -m benchmarks.late_losses last --machines 12 --image-mb 30 --waves 4 --item-s 3 --long-s 3 --aperture 0.1 --gap-s 1.5 --runs 4`.

At first a long job's first loss had every node copy all its work beside that round, which then moved at a third of the link's rate.
Now one rule decides a node's last copies: their time, against what a loss would cost times its chance during a round. That chance counts as at least a sixteenth.
On dd314aff the last row's mean went from 15.5 s to 12.6 with the other changes, and to 11.9 with this rule.

## What each change gains under recurring losses

Seconds on 140 simulated nodes with a latency of 50 ms, for three seeds. A loss took 5 s to notice, and a dash is no end within 100 s.

| | Plain | Stream |
|---|---|---|
| Healthy | 23 | 18 |
| dd314aff | -, 77, 62 | 74, -, - |
| The first, second and fourth causes, which were not timed apart | 34, 29, 38 | 48, 44, 53 |
| And rounds avoid nodes that have missed heartbeats | 31, 25, 34 | 33, 44, 53 |

Where losses begin late in the map, guarding from the first took six seeds from 38 to 42 s down to 28 to 34. It applies if an item takes sixteen transfers, and longer than noticing a loss does.
Five heavy jobs of `simulator.churn` stayed within their spread. One seemed a tenth slower on three seeds, and was equal on ten.

**Noticing a loss sooner does much of this by itself.** With that and without these changes, 1,050 simulated nodes took 27 s for a plain call and 51 for a stream, on one seed. With both they took 27 and 19, against 24.5 and 17.5 when healthy.
On the test bed, 48 nodes that lost a machine of two every 7 s took 24 and 26 s, against 23 and 24 when healthy. dd314aff took 27 and 55. Each is one run.

## Waves

The simulator's caller costs no time, so only separate machines could show whether this holds on 1,050 nodes. These were 150 of two cores, with `benchmarks.every_call`. They are tunnelled, and their processors differ by up to two times.
Each figure is one call, and every answer was checked.

| Seconds | Healthy | A machine paused every 8 s |
|---|---|---|
| Plain | 25.0, 21.6, 24.5 | 30.4 |
| A stream that got few waves, as a caller's first call | | 33.7, 38.7 |
| A stream in waves | 28.0, 30.5 | **No end within 90** |
| **Waves double on over 400 nodes, and the link prices a copy** | 22.9 | 37.3, 26.9, 30.9, 36.6 |

Twelve waves had left 12,600 pieces. Their round took 6 s for 1.5, and copying them took 30 s of a full loop, at under 600 a second.
The loop's delays also passed for the time of a transfer, so lost items went out in spans of 32 to 128, where they now go in fours. The last two changes were not timed apart.
A stream now has 7,600 pieces if healthy. The limit of 400 only leaves the main job's measured size alone.

## What stands in the way

- **0.85 floors is out of reach.** At dd314aff the healthy job took 0.81, and the lost machines' math adds 0.2. Of the 1.18 measured, the two rounds' 13.2 s were 4.2 over a healthy one, or 0.11 floors.
  That victim's items were hardly mapped again: it went 1.5 s into the round, took 2 s to notice, and next to nothing had come. These changes shorten the dear victims, which took 17 and 24 s. They were not timed on 300 machines.
- **A round still needs a gap.** On 1,050 nodes a loss takes about 3 s to notice, and a round 2 to 6 s to bring its first chunks. Losses twice as frequent would outrun it, and were not tried. Each new round opens its connections again.
- **A dense piece with no replica voids all chunks,** and nothing can go on without it.
