# The map's end, and its pieces

This changes the plans of [busy cores](busy-cores.md). Unless a table says otherwise, figures are from `python -m benchmarks.fake_nodes`. In a *hot* job a twentieth of the items lie together and take ten times as long.

## The problem

At 300x32 a hot map ended 15.8 s after a central queue, with 28 pieces a node, however fast the driver was. The cause was unknown.

We printed every move, beside the true work left on each node, at 100x32 with an ideal of 54 s. From the first seconds the hottest nodes had 380 s to do, and most had 37.
Almost nothing moved until those 37 s were over, since only a node that had run out could steal. By then a hot item took over a fifth of the time that was left, so it counted as *long*.
Long items move one wave at a time. A taker had begun a part of its wave when the next look found the rest late and moved it on, in pieces of 1, 2, 4, 8 and 16.
So one cause explains both the late end and the slivers.

With known costs there was one plan, early, which evened everything out at once. It padded long items, so hot nodes ended 5 s early, and the last seconds undid that in 250 small steals.

## What we do

Both kinds of call now follow one rule, at each look ahead, of which there are 16 in the time that is left.

- A node that would be late by half of that time loses spans at once.
- A span moves only if it takes its thief an eighth of that time, and is over half a wave. A share is a sum of powers of two, largest first, so putting off the small terms adds no piece, and more is known by then.
- Nothing moves for less than 0.3% of the whole map.

The padding and the plans at each halving of the work are gone.

## What each part gains

Hot, 100x16, means of three seeds, in the prototype. Its thresholds were a fifth and a tenth.

| | Seconds after the queue | Pieces a node |
|---|---|---|
| Before | 1.63 | 20.6 |
| All but the early moves | 2.04 | 19.2 |
| All | 0.19 | 6.8 |
| Late means a half | 0.19 | 6.5 |
| Spans of a sixth | 0.20 | 6.5 |
| Spans of a fifth of a wave | 0.17 | 7.2 |
| 0.6% for 0.3% | 0.28 | 6.1 |
| With known costs: before; without padding and the one plan; with early moves too | 0.17; 0.19; 0.20 | 10.9; 5.8; 5.8 |

At 300x32 two new seeds end 1.0 and 1.1 s after the queue, with 6.5 and 6.6 pieces. With known costs it is 1.2 s and 6.9.

On 100 separate machines of 32 sleeping workers, `python -m benchmarks.scale_driver HOST:PORT 100 --item-s 0.3` gave this, in one run of each on the same machines.
The new column also has rounds that skip blank chunks, and has none of the later work on the daemon.

| First call; repeat | f0e4781 | Now | Aim |
|---|---|---|---|
| Seconds over the ideal of 54.4 | 5.4; 2.8 | 2.9; 2.6 | 3; 1.2 |
| Pieces a node | 25.5; 14.6 | 7.3; 5.5 | 6; 3 |
| From the last item to the result, s | 1.09; 0.74 | 0.48; 0.47 | 0.3 |

On other machines f0e4781 had been 7.7 and 4.1 s over. Of the repeat's 2.6 s, 0.2 is idle at the end, 0.4 is the start, 0.5 the round, and about 1.4 lies between tasks on the nodes. Placement cannot reach 1.2.
With nine machines powered off and one paused, the answer was right and 9.7 s over, and the median node was idle for the last 3.9 s. We have not looked into that tail.

## What it costs other jobs

Three new seeds each, with an ideal of 54 s. Times are seconds over the ideal and the broadcast, before and after.

| Job | Seconds | Pieces a node |
|---|---|---|
| 24x32, hot | 1.97, 0.35 | 19.9, 8.0 |
| 24x32, clustered | 0.71, 1.45 | 12.9, 13.9 |
| The same on 16 further seeds | 1.34, 1.49 | 13.3, 14.4 |
| The same with known costs, 8 seeds | 0.51, 0.67 | 11.4, 6.6 |
| 24x32, heavy-tailed | 18.5, 18.4 | 9.7, 7.8 |
| The same with known costs | 0.24, 0.30 | 19.7, 21.5 |
| 30x16, mild and dense | 2.10, 2.10 | 5.6, 5.1 |
| 100x16, hot, two nodes lost at four fifths | 1.56, 0.35 | 18.5, 7.9 |
| The same, 16 lost halfway | 0.35, 0.37 | 11.8, 6.0 |

Short costly runs gain nothing from early moves, since the forecast takes them for longer than they are. The worst of the 16 seeds was 6.0 s after the queue, and had been 1.9.
If late means one and a half times, that is 2.4 s and the mean is 11.6 pieces, but the same job with known costs then has 11.1 for 6.8. We kept the half.

## What failed

- **A forecast across gaps** (c90889bf, removed in 4291f37d). We expected the forecast to see too little of a wide region, and filled each unmapped gap from its two ends once those had proved alike. With and without it, 300x32 ended 1.06 and 0.97 s after the queue, and 1,000x64 2.2 and 1.7. Thieves begin a stolen span at once, which samples the region anyway.
- **Sending small pieces ahead** (2ececd25, then reverted). The round had 3.8 pieces a node for 6.3, or 6.0 for 7.3 with known costs. On 12 real nodes it had 3.6 to 4.8 for 5.5 to 7.8, but took 0.48 s from the last item either way. The pieces still cross the wire, so only the count would have gained. It was not tried on separate machines.
- **Laying out by count although the costs are known:** 11.5 pieces for 7.3.
- **Settling known costs early and finely,** with thresholds of 2% and 1%: 10.3 pieces made.
- **Tolerating 1%** gave 5.3 and 4.3 pieces, for 0.4 and 0.1 s more. A piece no longer costs that much, so we stopped there. Three pieces would mean a share with three bits, and a node's share here is 181 waves, which has five.
