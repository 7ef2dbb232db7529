# Busy cores: moves priced in seconds, and known costs

This replaces the rules of [one partial or balance](one-partial-or-balance.md). [The map's end](the-maps-end.md) later replaced the plans for known costs.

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

**Known costs** come from `costs=`, or from the last two calls with the same code and items. Nodes report each task's seconds with their next heartbeat. A hint has no unit, so each node's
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
  It still moved items. A cold worker's 0.98 s for a 0.25 s item was taken for the item's cost, so the next node to map it seemed several times as fast, and stole. With 16 equal nodes on an overloaded machine, one killed in each call,
  some node ended with three or four partials in 9 calls of 12, and in 2 with nothing remembered, side by side. We had suspected the sharing out of the dead node's items, which was even each time that we looked.
  An item now counts for the lesser of its last two times, at the last call's scale: 1 call of 12 for 4, again side by side. The price is that an item which has grown long is known one call later.

## Runs of long items, without a hint

At 300x32 a first call on clustered costs ended up to 10% after the queue. We had blamed runs that are found too late. A list of the last items to end showed otherwise: their runs had been
*found* up to 150 s before they were begun. A node that met a costly run looked late, so thieves took its cheap tail, and left it the run.

**The forecast** (`forecast.py`) takes an item that lies 2n beyond the last one begun to be like the last n, from both sides. A running item counts with its age. It scales the hint, if there is one,
so it also corrects a hint that is wrong for a whole region. It is used once the errors of neighbours prove alike and spread by 30%. At 10% it took slow nodes for costly items, and cost an even job 0.7%.

**Long items** (`long_items.py`) are those of over a fifth of the time that is left, and twice the mean. They go first on their node. A wave that would still end late goes to the node that can first begin it,
which puts off its short items. This serves hints too: a node that is full of items of 7 to 11 s used to begin its last at the ideal's end. Neither begins before each worker has mapped for 2 s,
since what is remembered of a shorter job is mostly noise.

A whole simulated job at 300x32 takes a quarter of an hour. So `simulator.survey --map-only 1` runs the real `Assignment` over plain nodes, without memory, merges or the round, in about a minute.
It ends 2 to 4 s before the whole simulator. The table is from its prototype.

| Change, by itself | Job | Before, s | After, s | Queue | Pieces made a node |
|---|---|---|---|---|---|
| The first forecast, for stealing only | 100x32, clustered, one seed | 437 | 447 | 394 | 19, then 11 |
| Long items first, and to other nodes | The same | 447 | 422 | 394 | 13 |
| Both, with running neighbours judged by the oldest | The same at half the length, 4 seeds | 239 | 204 | 214 | 19, then 12 |
| Both, as kept | 40x32, ideal 141, 12 seeds | 167.4 | 152.5 | 157.3 | 20, then 13 |
| Both | 100x32, a twentieth ten times as costly, a quarter of the nodes slower, 2 seeds | 224 | 206 | 206 | 14, then 13 |
| Long items, with a hint | 100x32, clustered, ideal 187.5, 4 seeds | 195.7 | 191.3 | 214 | 9, then 10 |

- The first forecast let a running item keep the estimate that it had when it began. A low one then spoke for its neighbours, and a run of 90 s was put at 20 until its last items had begun.
- The thresholds hardly matter. A tenth for a fifth, margins of 2.5 or 3, a quarter of the price and 40 looks for 16 gave 152.7 to 154.8 s on the 12 seeds. Calling 1.3 times the mean long gave 151.0, with 20 pieces for 13.

**At 300x32,** with an ideal of 375 s. The whole simulator's runs are of seed 101, and the map's of seeds 102 to 106.

| Costs | Whole job, before | Whole job, after | Queue | The map alone, after | Its queues |
|---|---|---|---|---|---|
| Even | 377.2 | no forecast is made | 375 | | |
| Heavy-tailed, first call | 539.0 | no forecast is made | 524 | | |
| Heavy-tailed, hint good to 10% | not run | 380.1 | | | |
| Clustered, first call | 432.9 | 394.3 | 464 | 409, 396, 394, 415, 458: a mean of 414.5 | 393, 436, 422, 395, 425: 414.2 |
| Clustered, hint good to 10% | 385.0 | 383.0 | | 378.7 to 380.5 | |
| The same, a quarter of the nodes 30% slower and one lost at four fifths (ideal 406.9) | | 416.0 | | | |

The map alone at 60x32, as means of three seeds with the worst. A round would add about 0.7%.

| Costs | A quarter slower: first call, over the queue | With a hint, over the ideal | One node lost at four fifths: first call | With a hint |
|---|---|---|---|---|
| Even | 0.1% (0.1) | 0.7% (0.7) | 0.1% (0.1) | 0.8% (0.8) |
| Heavy-tailed | -0.9% (9.1) | 1.2% (1.9) | -2.9% (14.1) | 0.6% (0.7) |
| Clustered | 2.6% (7.8) | 0.9% (1.0) | 3.5% (5.5) | 1.0% (1.2) |

**On real nodes** the gain is smaller, since 7 nodes have few runs. These are the jobs of `benchmarks.busy_cores` with items of 0.25 s, so the ideal is 27.5 s and fixed costs count double. Eight clusters ran side by side,
old and new alternately. Means, with the worst.

| Shots | Seeds | Before | After |
|---|---|---|---|
| Clustered, over the queue | 6 | 6.9% (10.8) | 5.1% (7.4) |
| A twentieth ten times as costly, over the queue | 3 | 8.2% (9.0) | 4.1% (4.7) |
| Even, over the queue; nothing changed for it | 3 | 4.2% (4.5) | 4.5% (5.5) |
| Clustered with `costs=`, over the ideal | 6 | 4.5% (7.8) | 5.0% (9.0) |
| Heavy-tailed; mild, with `costs=` | 3 | 3.3%; 3.7% | 3.6%; 5.2% |

With `costs=` nothing was gained there. The three worst of those runs, one old and two new, had rounds of over 1 s where 0.4 is usual. Three further seeds, with old and new at once and four clusters in all,
were 3.8% (5.0) over the ideal before and 3.1% (3.4) after on clustered shots, and 3.4% (4.9) and 3.2% (3.5) on mild ones. Those differences are within the noise.

## Other findings

- **A hint that calls one item endless stopped all stealing while that item ran,** since no move can end a job before its longest running item. One node then worked beside seven idle ones: 14.9 s for 12.1.
  Idle nodes now believe only that a task will go on for as long again, or for as long as the longest so far. Right hints lost nothing by that (190.8 s both ways). Of 48 other pairs of costs and wrong hints, on real nodes before this change,
  the worst took 2.9 s for 1.9.
- **The main job's shape** (75x2, 500 Mbit/s, pieces of 20 MB, ideal 122 s) takes 124.9 s in the simulator, and took 125.5. Workers lack items for under a second. The rest of its overhead on real machines is not placement's.
- **With 12 of 48 nodes lost,** dense 400 MB and 500 Mbit/s, the job ends 2.8 transfers beyond the math and 2 s. Its round is two transfers, and pieces priced at a whole one leave the map 7 s uneven. A quarter of that price gave 2.3 transfers,
  and nothing with 3 nodes lost. We kept the price, since a lower one made the round longer on 300 machines. At 10 Gbit/s, or with a tenth of the math and bytes, it is under half a transfer.
- **A lost span may go whole to its sibling's holder.** That is one more deal for `spread` to price. Offered to nodes that were still mapping, it won too often at an assumed link rate, so only idle ones count.
- **Nodes that take items and never start them** passed a job's last items round for ever. Each was robbed after 1 s, counted as blocked only after 2, and was the first thief for having no pieces. Any node that is robbed while it runs none of its items now ranks last.
- **Short calls on a busy cluster** (4x4, two other jobs) take as long by default as with `rebalance=False`: 0.247 s and 0.246 over 31 calls each, and 0.133 and 0.136 over 56.

## What is left

A costly run that is first met in a job's last minute still ends later than in the queue, which begins all of it at once: 458 s for 425 on the worst seed. Only sampling ahead could mend that, and each sample splits the spans that thieves take.
A hint that is wrong item by item is never dropped: heavy-tailed noise on even shots took 387 s for 378. The ratio of a node's speed and its items' costs cannot be told apart in one call, so the next call's paces have to undo it.
