# Losses in the broadcast and in the last round

On 300 machines, losing 30 took the overhead from 0.75 floors to 1.79. The aims were that no loss at the end costs a long item, that a broadcast's loss costs only the time to notice it,
and that one driver keeps up with 1,000 nodes under evictions.

Times are the simulator's unless a section says otherwise. Processor times come from a machine with a load above 100, a quarter to half of whose processors were stolen, so only their ratios count.
The rows marked "study" are from a prototype on e7ff702b.

## The last pieces

A job that guards its work gave the last round the links to itself, so each node's last pieces had no copy. The round's seconds, where a further node goes 3 s into it:

| Job | Rule | No loss | Mean | Worst |
|---|---|---|---|---|
| Study: 24 nodes, shots of 0.6 s | Before | 7.9 | 15.7 | 35.5 |
| | The least span counted by cost | 7.9 | 12.6 | 19.6 |
| | Copies beside the round | 8.3 | 11.9 | 35.6 |
| | Both | 8.3 | 10.9 | 16.6 |
| Study: shots of 20 s, some of 200 | Before | 8.6 | 35.6 | 288.6 |
| | Copies | 9.0 | 13.3 | 17.0 |
| 12 nodes, those shots, six victims | Before | 7.1 | 57.5 | 288.3 |
| | **Both, as built** | 8.2 | 12.6 | 14.8 |

A node's pieces are copied if that takes a sixteenth of its own longest item's time. If they are at most a quarter of the result, the copy may take all of that time.
The prototype went by the job's longest item, and copied small pieces even of quick items. The 1.1 s that the last row pays is earned back if one round in 45 meets a loss.

A job that has lost no node copies nothing, with or without `rebalance=False`. After T seconds with no loss, the chance of one in a round of R seconds is about R / T at most, and no item has taken longer than T.
So the copies would save at most the R that they cost.

**What is left.** The copies share the links with the round. With whole images they took 4.2 s of a round of 4.3, and a loss before they arrive still costs the item.
Holding the round back for them would shorten that window to one transfer, and add the transfer to every round. That was not tried.

## Repairing a round

Each node that had redone items sent two partials, so the next round took two transfers, and the links had stood idle meanwhile.
Here 16 nodes have dense images and items of 10 s. A healthy round takes 7.2 s, and a node goes 3 s into it.

| Rule | Three victims, s |
|---|---|
| Before | 29.1, 30.3, 31.4 |
| Sending ahead goes on during the repair | 28.6, 29.8, 31.1 |
| And every other node is asked first to take items | 25.5, 28.7, 29.9 |
| **And those are asked first whose piece has its sibling on a node that is not** | 23.4, 24.6, 25.5 |

We had expected the first rule to be enough. But neighbours took the items, so a taker's piece went to another taker, and one node with two partials sets the whole round's time.
The gain needs at most half of the nodes to be takers, and items that take about a transfer. With 8 nodes that all took items, the first rule gave 29.5 s for 29.8, and with Windows nothing.
So it does nothing for 20 nodes with a round of 1.2 s and items of 0.3 s, where a kill added 2.3 s for an aim of 1.0.

That job ran on the test bed at 5e973518, with a healthy round of 1.04 s and two calls for each fault. **All three aims are missed.** Five more runs, three of them of e7ff702b, were cut off by too short a time limit.

| Seconds added in the last round | The study, on a busy machine | Now | Aim |
|---|---|---|---|
| One node killed | 2.3 | 2.1 | 1.0 |
| One paused | 3.9 | 3.5 to 3.6 | 2.5 |
| A tenth lost silently | 4.0 to 6.0 | 4.7 to 5.1 | 3.0 |

Two designs were not built. The second [was later](lasting-progress.md#a-round-without-the-lost-pieces).

- **Keeping chunks that the lost piece has touched.** A second attempt may have other bits, and nothing is left of the first to compare it with. Every piece would need a hash before its round.
- **Going on with the chunks where the lost piece was blank.** It would save up to a round for Windows. The collector would need a round that ends without a value, and a merge with a blank operand that no node holds.
  Taking that operand for absent is wrong, since -0.0 + 0.0 is not -0.0.

## The price of a further piece

On a starved machine one survivor took all of a lost node's items. Sharing saved 8 s, and the driver priced a transfer of 2 s at 8 to 15 s.
It went by a round's mean rate, which included a start of up to 1.5 s and every wait for a processor. A round's best stretch, of two chunks for each connection, priced it at 2.3 to 5.3 s in six such runs.
That may be at most four times the mean, since a burst may only have emptied the sockets' buffers.

The first fix used that rate only where no broadcast had measured one. Two of four runs still failed, since a starved broadcast had measured 1.4 MB/s for 10. Now the higher rate counts.

## Spans that outlast their nodes

A job of 16 s on three nodes that each live 15 s once ran into its limit of 120 s on a busy machine. That run left no trace, and no later one stalled by itself.
But broadcasts there measured the link of 2.5 MB/s at as little as 1.05, and forcing a rate of 0.4 brought the stall about.
The least span became 64 items, or 8 s of a node's work, and few were finished. Copies seemed too dear to try, so none corrected the rate.
The simulator stalls in the same way on 4e8524de, before the rules above, so none of them was reverted.

Now a round's best stretch prices a copy too. Where losses recur, the least span and a piece take at most a quarter of a node's life. The job's seconds with a forced rate:

| Rule | Real nodes, 0.4 MB/s | Simulated, 0.15 MB/s | Simulated, 0.03 MB/s and lives of 12 s |
|---|---|---|---|
| Before | Over 60 | Over 120 | |
| The best stretch | | 30 | Over 120, since no round ever began |
| **Both** | 33 | | 30 |

Of four simulated jobs whose transfers really are dear, three took as long as on 4e8524de, and one took 138 s for 126.

## The broadcast

After a loss the trees are planned again, which moved 360 to 1,140 connections on 300 nodes. One time-out of 1.5 s marked a living pair as cut for good, and the child climbed to its grandparent.
Now the first time-out of a source that a node was moved to is excused. A real cut of such a pair is found one time-out later. The study's seconds for the last of 300 nodes, of which 14 are lost:

| Case | Before | Changed |
|---|---|---|
| Healthy | 12.0 | |
| The loss alone; moving only the orphans up | 13.5 | 26.5 |
| A tenth of the new connections time out once; **excusing that** | 20.4 | 15.1 |

The tenth is assumed. That such time-outs doubled the real broadcast is still unproved.

## The driver under evictions

`python -m benchmarks.fake_nodes 1000 64 640000 --shape slight --item-s 6 --evict-s 20 --speed 0`, one run each. All three made the same number of decisions and pieces.

| | Deciding, s | Hearing, s | Cores | Longest stall before the round, s |
|---|---|---|---|---|
| Before | 61.3 | 28.8 | 1.35 | 0.86 |
| A merge is no change of nodes, and a tiling waits at a missing item | 16.5 | 28.9 | 0.71 | 0.80 |
| **And relays are looked at every 0.3 ms for each node** | 9.8 | 23.3 | 0.53 | 0.45 |

Hearing did not change, so it shows that the machine was a fifth quicker in the last run. The first two rules were not timed apart.

The study had blamed `retile` and `drop_finished_elsewhere` for walking every piece. The cause was how often they ran. A node that merged two siblings seemed to have lost pieces,
which counted as a change of nodes: about 850 times for 9 losses. Each also planned the relays again, and looked for orphans.

The aims of 0.3 cores and 0.2 s are not shown, and 2,000 nodes were not run. Three fifths of what is left is hearing, of which the assumed socket and the decoding of statuses are over half.
The longest stalls are the forecast of the round's peers, and then a look for spare copies. Planning the round itself takes 0.6 s more.

## The head as a gateway

With 2,000 forwarded connections, a heartbeat cost the head 93 and 98 µs. With asyncio's protocols in place of two tasks it cost 57 and 50 µs, and bulk data the same as before.
That was not kept. It leaves 100 callers of 1,000 nodes needing several cores and 200,000 descriptors, and it needs to pause a new transport, which Python 3.11.2 appears from its source to ignore.
Only one stream for each node, shared by all callers, or dialling only the nodes that a call uses, would do. Neither was tried.

## A drain and a job that winds down

The driver stopped judging nodes once a job needed no more items, so a drained node that held pieces was never released. It waited for other nodes' begun items. It now leaves once it runs nothing itself.
The slowest 1% of 100 callers' calls under losses were timed [later](the-heads-load.md).

## Questions for separate machines

[Where the time goes](where-the-time-goes.md) has the answers. Save each call's report with `--reports`, and destroy the machines from outside.

| Question | Script | What answers it |
|---|---|---|
| Do living pairs time out when the trees are planned again? | `benchmarks.target_job --cluster HOST:PORT --nodes 100 --shots 20000 --seed N`, with a new seed for each run. Destroy five machines in the broadcast, with and without `Relays.excuses_a_time_out`. | A relay with a third child has a `model_bytes_sent` well above the model's size. |
| Does one driver keep up with 1,000 nodes under evictions? | `benchmarks.target_job --cluster HOST:PORT --nodes 1000 --runs 10`, on 250 machines of four nodes, replacing one every 36 s | The driver's processor time, and nodes that are reported silent but were not destroyed |
| What does the main job cost on 300 machines? | `benchmarks.aperture_job HOST:PORT 300`, healthy and with 30 destroyed, several times with other victims | Its floors, against 0.6 and 0.85 |

## Replicas in the last round

Once a job has lost a node, a node's last partials are copied during the final round, if that is much quicker than their longest item.
