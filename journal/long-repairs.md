# Long repairs, and the soak's two checks of time

[The soak](soak.md#thirty-minutes) at seed 3000003 broke `no_hang` and `goes_on_without_the_lost` once each. Both were traced from its record.

## A repair started again

Five of six nodes were killed, which took both copies of 38 values of a chain's 50th link. Their repair was 50 calls, of about a second each on the shared nodes.
Its values had one copy, so each further loss sent that node's items back to the first link. A job of 0.5 core-seconds took 133 s and 3,946 maps.

| Option | Outcome |
|---|---|
| **Copy a repair's values by the rule of a chain's** | Built. It needs no new message, and a repair's last copies are kept as a used series' are. |
| Run all of a value's links as one task | Not built then, since a worker needs every link's model at once. [It is now](#one-job-for-a-chain), as far as they fit. |
| Run several links' repairs at once | Not built, for the same reason. It would hide the wait between calls, but keep no progress. |
| Keep a copy on the caller | Not built. It would survive any loss, but `persist` exists to spare the caller's link. |

Simulated: six nodes of two workers, and 50 links of 48 values that take 0.1 s. Five nodes are killed and come back. Five seconds into the repair, nodes begin to be killed in turn.

| Further losses | Seconds | Repairs | Maps |
|---|---|---|---|
| None | 16.1, and 15.9 before | 50 | 1,616 |
| One of four nodes every 3 s | 18.6 | 57 | 1,715 |
| One of four every 1.5 s | 23.6 | 76 | 1,919 |
| One of all six every 1.5 s | 24.4 | 80 | 2,007 |

A loss of both copies still cost one call for each link of the whole chain.

## One job for a chain

On shared nodes each of those calls waits for a core. So a repair now carries several links' recipes, and a task takes its items through them all. Only the last link's values leave the worker, and their digests vouch for the rest.
Starting several links' jobs at once was not built: each item would still wait for a core at every link.

Thirty links of 12 values that take 10 ms, all lost, on three nodes of one worker. Seconds for two runs in turn, on four shared cores:

| | dd314aff | One job |
|---|---|---|
| Idle nodes | 3.5, 3.4 | 2.1, 2.0 |
| Beside another caller's items of 1 s | 34.4, 34.4 | 6.0, 4.9 |

| A job ends before a link | Why |
|---|---|
| Beyond 128 links, or an eighth of the smallest node's memory | All are loaded at once. Links with large models gain least, since sending those takes longer than queueing. |
| Beyond 300 s of the first calls' time | An item through them all must not pass for a stuck one, and a loss costs it all. |
| That follows one which the program or another wanted series still reads | Only the last link's values are kept. |
| With other workers or other lost items, `on_error`, ranks or a stream | Those belong to a job. |
| That writes files or starts programs | No digest vouches for a file. See below. |

If such a job fails, its links are mapped one by one, which names the one at fault. So sharing a job never decides an outcome.
With 300,000 lost numbers and ten links, the first version took 18 to 24 s, against 9.0 for a job a link. Each stop threw away the earlier links' work on all but one item, and the next tasks began again at one.
Now only the first link stops (7 and 13 s), and the links' fixed cost makes tasks longer (4.1 and 4.3 s with both; alone it gained nothing).
The first version also took in links that write, since the soak's do, and ran unrelated writers side by side. A tester got [three wrong answers](bugs/repairs-that-write-gave-wrong-files.md) from that within half an hour. So the soak's chains are still repaired a link at a time.

## Hundreds of waiting nodes

The real `Custody` with stand-ins for 300 nodes' links: 1.2 million values in 38,400 parcels, and 30 nodes lost. 540 pages wait while the parcels come back over 5 s, and ten nodes are briefly silent.

| | Seconds | The loop's processor, s |
|---|---|---|
| dd314aff, one run | 25.8 | 19.8 |
| Now, three runs | 5.4 to 5.5 | 0.9 to 1.0 |

A series keeps the ranges that it lacks, and looks again only where a parcel or its node has changed. Those who wait test only that, at one shared look, whose interval grows with their number.
An earlier patch only spaced the decisions out, and was not applied. No repair has been run on 300 machines since.

## The check missed a link that went on

In the other break, four callers shared the two workers that were left. A link that had begun 2.1 s before the kill had its lost inputs repaired, and ended 5.9 s after it.
The promise counts a job that "did lost work again", but the check counted only links that began after the fault. It now reads that from the workers' record.
It will still accuse a sound engine if every caller has more work than the survivors can end during the fault.

## Jobs that stayed on one survivor

Six of the seven slowest calls in that record were no repairs, and five of those had `rebalance=False`. In two, one node mapped all 80 core-seconds while the others' replacements stood idle.
One had 44 s with no fault in force, where the check allows 60, and a like job had broken it at seed 3000001.
The contract allows further partials after a failure. So a node that has turned the job away, or that returns or joins after others took over, now steals as it would by default. A healthy job moves nothing.

## The next run

`python -m soak --minutes 30 --seed 3000003 --nodes 6 --drivers 4` at ee1b2b1c **failed**. It had four cores, which CI shared for part of the time. The machine's load was 50 to 145.
All 452 results of 575 calls had the right bits, and it had 278 links and 226 repairs. `no_hang` was kept, narrowly: one job of 9,000 items took 129 s, 56 of them with no fault in force.

| Break | What the record shows |
|---|---|
| `goes_on_without_the_lost`, twice in one episode | Four of six nodes were away. The other four workers were busy throughout, and a link ended 1.4 s too late. |
| The same, twice in another | A new job's broadcast took 3 s beside a node that was cut off, and another job needed a repair. They mapped on, and ended 5 and 1.5 s too late. |
| The same, with five nodes killed | One job ended 0.4 s too late, and two ended in time with the errors that they were drawn for. But two callers' jobs got no core for 7 and 11 s, while a third caller's had one or both. [Two causes](soak-after-a-loss.md) of that were found later. |
| `only_changes_travel` | The check was wrong. The node had been restarted between the two calls, while a chain grew. The record passes the mended check. |

So the first check still takes a job's end as its only sign of progress, and is not kept on so few cores. We found no replacement that is as strict.
An earlier run, without the change to `rebalance=False`, was stopped after 18 minutes at a load of up to 150. It had broken that check twice, `no_hang` once with such a job, and `refused_at_submit` once.
