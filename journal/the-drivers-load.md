# One driver for 64,000 workers

## The problem

`python -m benchmarks.fake_nodes` runs the real coordinator over nodes that are only tables, and lets its processor time advance its clock. Sockets are charged at an assumed 45 us in and 25 out,
and the garbage collector is off, which flatters the driver. At f0e4781, with a twentieth of the items ten times as long:

| | 300x32 | 1,000x64, a node lost | 2,000x128 |
|---|---|---|---|
| Items, millions | 1.2 | 4 | 10 |
| Wall; a central queue, s | 393; 377 | 194; 190 | 160; 119 |
| The driver's cores | 0.24 | 0.74 | Full; it wants 1.6 |
| A status: KB; us | 2.8; 134 | 4.3; 183 | 6.1; 192 |
| A look for steals, ms | 25 | 123 | 410 |
| The longest turn of its loop, s | 0.39 | 2.0 | 5.8 |

Hearing took 70 to 80% of the time at the largest size. Every search walked every running task, the forecast walked every item, and above 4.2 million items there was none.
A driver three times as fast did as well as an infinitely fast one, so we added no tier of rack leaders.

## What we do

- **A status is a summary** above eight tasks. It lists the oldest, seven spread by age, and any that is a merge, is stopping or could be judged stalled. Short ranges that are done count as being mapped, which no rule can turn into a second attempt.
  A node with a failure, a retry or a handover says everything, and so do all under `speculate=True`. The items' times still grow with how many have finished.
- **A `Beat`** replaces the status while a node has no news and plenty to do, for up to 0.75 s at 300 nodes and 2.5 s at 1,000. Silence is noticed as soon as before.
- **Costs are kept for blocks:** at most 65,536 for the forecast, and 4.2 million between calls. The forecast scales a hint block by block, so a hint for single items keeps its detail.
- **A search goes in steps** of 200 nodes or moves, and the loop hears in between. A move is checked again when it is made, and is only an offer in any case.
- **After a loss,** work that is done twice is sought at every fourth look, and only on nodes that have some.

## What each gains

1,000x64 with a node lost, one run each, on a machine whose load was 35 to 60 on 32 cores.

| | Cores | Hearing, s | Deciding, s | Longest turn, s |
|---|---|---|---|---|
| Before | 0.78 | 80 | 65 | 2.06 |
| Summaries and blocks, with [early moves](the-maps-end.md) | 0.52 | 54 | 39 | 0.50 |
| Also beats (hearing), and steps and the cheaper look after a loss (deciding); two runs | 0.29, 0.31 | 35, 37 | 13, 14 | 0.58, 0.51 |

Of the 0.3, the assumed sockets are 0.12. At 300x32 the driver takes 0.12 of a core. At 2,000x128 it takes 0.68, and the job ends at 123.5 s, 3.4% after the queue.

**The aim of no turn over 0.15 s is missed.** Two turns plan a whole round of some 7,500 pieces: the guess of who should dial whom, and the round itself. Each takes 0.2 to 0.6 s.
In two shorter runs the longest of all other turns was 0.18 s, with steps of 300. The round's plan is on the critical path, so slicing it would gain nothing. The guess could be sliced, and has not been.

## Wrong guesses

- **That a summary would be enough.** It cut a status from 4.2 KB to 1.3, but its cost only from 202 us to 135. The rest is spread over a dozen rules that each look at every status.
- **A gap between two statuses** was taken for a pause of the node, and taken off its items' times. Beats now carry the clock.
- **Blocks delayed the forecast.** It waited for two neighbouring blocks to agree, which took a hot node three waves, half of the job. 2,000x128 ended 5.3% after the queue. A block with 32 timed items now speaks for itself.

## Small calls

Every call went to every node, at 0.5 to 0.9 ms of the driver's time for each: one item took 54 ms on 100 machines, and 181 on 300 nodes.

A call now goes to a *crew* that can begin all its items at once. We could have taught each rule about blame and loss to ask for one more node. Instead any trouble at all brings in every node, as a late one,
before the next decision. Those rules stay as they were, and a troubled call costs what every call used to. The question about builds, which also went to all nodes, goes to the last crew.

| One item, median ms | f0e4781 | Now |
|---|---|---|
| One local node, two runs | 16, 13 | 16, 16 |
| 48 local nodes on four busy cores, two runs | 93, 85 | 19, 17 |
| 100 separate machines, one run | 59 | 44, of which the driver computes for 13 |

**The aim of 20 ms is missed on separate machines,** and we do not know where their other 30 ms go. A local trace shows only a chain of caller, node and worker, with no timer in it. `scale_driver` now prints the phases.

Forty callers with two small calls each, on 16 simulated nodes of 8 workers, where messages cost no processor time. Two seeds; the wait is the call's time beyond one item's.

| | Median wait, s | Worst | Nodes a call |
|---|---|---|---|
| To all nodes | 0.18, 0.16 | 1.5, 1.9 | 16 |
| Crews | 0.01, 0.02 | 1.1, 1.2 | 7.3, 6.0 |
| Beside two large jobs: to all | 0.38, 0.51 | 2.7, 4.0 | 16 |
| The same: crews | 0.36, 0.47 | 2.3, 4.2 | 11.5, 11.3 |

Crews fetch their inputs from the driver, so several at once would each cost a copy of a large model. Such a call goes to all nodes if another small one is running.
A large call after a small one may still send the model a second time.

Seeds from 8,000,000 on use summaries, beats and crews on small clusters. Seed 8001282 found a crew that was never widened: its node lost large packets, which only the driver could see, as a round that failed.
After that cure, 1,608 further seeds with small jobs passed. Crews also moved seed 38601's item to where it failed quickly on the only proven node, and then went from one hung node to the next. Such stalls now weigh by the wait that they double.
