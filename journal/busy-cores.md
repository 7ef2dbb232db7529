# Busy cores: moves priced in seconds, and known costs

This replaces the rules of [one partial or balance](one-partial-or-balance.md).

## The problem

A survey takes minutes and its shots differ, so idle workers cost far more than the wire. At 874b21c, in the simulator with 30 nodes of 32 workers and an
ideal of 375 s, even shots took 388 s, clustered ones 432 and heavy-tailed ones 738. The anchor is a central *queue* with free transfers: 375, 383 and 450.
Three causes were in placement. A node had to be 5% late before it lost work. A lost span was dealt out in slivers, up to 58 on [one node](separate-machines.md).
And a long item that began last set the end of every call, although the last call had shown it.

## Prototypes

| 30 nodes of 32, simulated | Even | Heavy-tailed | Clustered | Partials a node, clustered |
|---|---|---|---|---|
| No count of partials in the node | | 484 | 408 | 6 |
| Also no 5% | 380 | 491 | 406 | 11 |
| Also equal shares from the start, for 64 waves or more | 378 | | 401 | 15 |
| The same with costs known to 10% | | 382 | 381 | 4 |

On seven real nodes that gained almost nothing, until a further piece became [cheap](reduction.md). Equal shares gave an even job six partials a node, which is 38 s at 500 Mbit/s.
These failed: stealing early from nodes that lag (453 s at 300 nodes), small steals at the end (0.2 s gained, 5 lost in the round), and blocks that shrink.
Keeping half of each span as a sampled reserve beat the queue in a model, 381 s against 413, but with 62 partials a node.

## What we do

**Always start with one span a node.** Neither an item's seconds nor a partial's bytes are known yet, so nothing else can be priced. Spans follow the nodes' shared order,
so each rack has one run of items, and the short spans are spread over the racks. A thief prefers a victim in its own rack that is at least half as late as the latest.

**A thief takes the longest span that it has room for, not the victim's excess.** With 1.2 million even items on 300 nodes, 14 nodes have half a span and 286 are 2.4% late.
Cutting each excess would put 20 to 40 pieces on each thief. Instead 14 thieves take 1,024 items each. Their victims then run out early too, so 28 nodes take 512, and so on.
All end within the ideal's 125 waves with at most 7 pieces. No rule says which jobs are long: at 500 Mbit/s the same job moves nothing.

**The price** is one transfer for each piece beyond the most that any node has, and a quarter for each of the others. It counts the pieces that a victim is left in by the cut,
and by a cut of its excess, since some node will end that way. A transfer is that of the nodes' shortest pieces, because a short span's Windows cover a tenth of a long one's.

**Known costs** come from `costs=`, or from the last call with the same code and items. Nodes report each task's seconds with their next heartbeat. A hint has no unit, so each node's
*pace* scales it. Once 5% is mapped, pace and price are known, and the same stealing runs to its end at once. Each node then sees its whole share, and starts an item when it has only twice that
item's cost left for each worker. We chose that over dealing at the start, which would need a guess of the price and a second algorithm.

**A loss** is dealt out costliest span first, halving what fits nowhere. That is tried at several tolerances, and the least sum of finish and round wins. The driver waits while other nodes
are about to be found silent, so that a rack is dealt out once. Before any item has finished, a further piece must save half a node's share.

**Shared nodes** report their share of cores. A finish there cannot be foreseen to within one turn, so a move must gain more than that.

## What each gains

**Real nodes,** `python -m benchmarks.busy_cores`: 7 nodes of 16 workers and an ideal of 55 s. Means of six new seeds, with the worst. The runs went side by side,
23 clusters on 32 cores that were two thirds busy, so all columns carry some contention. The first two differ by every change since 874b21c, and the last two by the costs alone.

| Shots | 874b21c, over the queue | First call, over the queue | With `costs=`, over the ideal |
|---|---|---|---|
| Even | 7.8% (10.0) | 3.6% (4.4) | |
| Mild | 9.0% (14.6) | 4.6% (7.2) | 4.9% (9.0); the first call had 6.8% |
| Heavy-tailed | 3.4% (7.0) | 2.9% (11.0) | 3.9% (6.1); 15.4% |
| Clustered | 8.1% (11.6) | 4.6% (6.1) | 3.7% (5.2); 5.6% |
| Heavy-tailed and dense, one node; one seed, and two | | 0.8% | 2.2% (2.5) |

The aims were 2 to 4% and 3%. With even shots about 1% goes between tasks and 1% to the round. A remembered second call was 3.2 to 3.9% over the ideal, on one seed.

**The simulator,** `python -m simulator.survey`, with dense 400 MB partials and an ideal of 375 s. One seed each, unless there is a range.

| Change | Job | Before, s | After, s |
|---|---|---|---|
| Priced moves and long cuts, before pieces travelled during the map | 30 nodes, even; before with 32 workers and after with 8 | 388 | 378.2 |
| Known costs | 30x8, heavy-tailed; clustered | 400; 387 | 382; 383 |
| Known costs | 30x32, clustered, a quarter of the nodes 30% slower (ideal 408) | 440 | 414.5 |
| Known costs | 30x32, clustered, a node lost at nine tenths (ideal 388) | 424 | 391 |
| Known costs | 300x32, clustered (queue 413) | 455 | 392 |
| Room for short items beside long ones | 8x32, with a run of 150 items of 65 s | 395 | 382 |

The 392 s came before the last row's change, which was made for it: in plans, an item that takes a share s of a worker's time counts 1 + 2s times.
First calls at 30x32 on clustered shots were 0.9 to 4.7% over the queue. With 12 of 48 nodes cut off, a job took 16.8 s, against 17.9 at 874b21c and 11.1 when healthy; 2.7 s of the difference is math.

**On 300 machines** the idle tail was 0.6 s, with a twentieth of the shots ten times as costly. The repeated call was worse than the first, 6.1 partials a node and a round of 10.9 s against 7.6, because
planning ahead cut long spans although no item was long. So plans are now made only if items of over 1% of the job's time hold over 1% of the work. A lost rack gave 11 partials a node: it was dealt at the price of the
shortest pieces. Neither cure has been timed on those machines.

## Wrong guesses

- **Planning again at every halving of the work left** corrected only noise. With a hint good to 10%, paces taken over the last tenth of the time differed by 20%, and eight plans took a node from 6 pieces to 15.
  Paces now cover the whole job, those within 5% count as equal, and later plans stop at a quarter and allow 10%. That gave 9 to 10.
- **An order for the unstarted items** left out one that a stopped task handed back. It took 19 s and ran last: 396 s where other seeds had 382. The order now covers all that is not done.
- **Which items may go out of turn** hardly matters. All of them, or those above 0.6, 1.25 or 2.5 times the mean, gave 381.8 to 382.3 s. There is no threshold.
- **Pricing only unfinished pieces,** since finished ones travel during the map, changed nothing in five scenarios: 391.4 s against 391.3 at most. All are counted, which also suits an `op` that is merged whole.
- **A thief inherits its victim's pace,** but at first also when that was a placeholder of 1 ms. A job of 32 items on busy nodes then made 3 or 4 partials a node. With that mended, and the margin of a turn, it makes 1.
- **Waves by `ceil`** made a node of 32 workers with two items left look a whole item late, and caused a string of tiny steals. Each slot now has its own time.
- **Remembered noise** would have changed which spans are halved, and so moved every node's cached items. The first layout rounds costs to half an octave. A node's pause is taken off its tasks' times.

## What is left

Without a hint, a costly run at the end of a span is found too late. We have as many such ends as nodes, and the queue has one. Only sampling ahead could mend that, and each sample splits the spans that thieves take.
A wrong hint is noticed only through a node's latest pace, and is never dropped: heavy-tailed noise on even shots took 387 s for 378. The ratio of a node's speed and its items' costs cannot be told apart in one call, so the next call's paces have to undo it.
