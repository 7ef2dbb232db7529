# The simulator

Faults that matter come in combinations, and a run on real processes takes seconds and cannot be repeated. So
`simulator/` runs the real `Coordinator` and `Scheduler` on virtual time, with every message encoded and decoded as on
the wire.

    python -m simulator --seeds 1000 --processes 8
    python -m simulator --seeds 100000 --mixed --processes 16
    python -m simulator --seed 7 --trace
    python -m simulator.scale driver
    python -m simulator.scale balance --items 1250000 --costs clustered

A seed draws 1 to 1,000 nodes (nine times in ten, fewer than ten), up to five jobs and up to 14 faults. At a drawn time the
faults stop, and only the drivers and the first node are mended. Each job must then end with the reference's bits, or
with an error that the scenario justifies. No node may receive more than one model or allocate more than its memory, and
none may keep anything but cached blocks.

## Choices

- **The I/O is rewritten, not run.** The real shells are threads on blocking sockets, which no seed can schedule. Each
  has a small twin, a generator for each thread. The price is that a twin can drift, and that bugs in the shells are left to
  the tests on real processes. The twins move a block's chunks in one tree as one, move a striped flow in three batches, and
  never resume a flow or borrow chunks. A worker grows in one step, and one that has been told to end counts as gone.
- **Memory is counted apart from the ledger.** The commonest bug below was invisible in the ledger.
- **Striped rounds are evaluated from the plans alone**, one value for each phase, with an `op` that is neither
  commutative nor associative.
- **Planted bugs test the checks.** `tests/core/test_simulator.py` plants a double count, a dropped span, a resend, a
  forgotten node, overspent memory and a leak. Each is caught within the first 400 seeds.

## Bugs found

No seed gave wrong bits or a resend.

| What happened | How often | Fix |
|---|---|---|
| Pieces arriving in a whole round all saw the same free memory, and overfilled the node | 34 of 4,000 seeds | The scheduler places each one when its size is known |
| A hung item that had been done elsewhere kept its memory, and the node's merges waited for ever | 2 of 4,000 | The node ends it; the driver races blocked merges |
| Each spare of a hung item went to a node that could not start it, and was stolen back by the node that hung | 1 of 4,000 | Spares go to unhindered nodes; no steal by a node that has the item |
| A spare of an item that the first node had finished split that node's piece, also with `rebalance=False` | 1 of 4,000 | Only items that are running or unstarted are taken away |
| A spill listed the released values of a job that had failed there, and `KeyError` stopped the node | 1 of 400 | Only admitted jobs spill |
| One item was passed between nodes that were short of memory, over 100 orders in 4 s | seen in that trace | A victim steals nothing for a second, or until it finishes a task |
| Nodes waiting for 100 MB items looked late, and their items were sent again: 260 s for a floor of 84 s | 1 of 4,000 | Items on their way stay where they are: 86 s |
| Arriving pieces left no room for the merge that needed them, and a large enough node sat out | once | They go to disk unless one step still fits |
| A worker that was storing its result was ended as idle, so the item ran again for ever | 9 of about 4,000 | Such a worker is not dispensable |
| Prefetched items left no room for the worker in a job that just fitted | 1 of about 50,000 | The prefetch allows for the worker, and can be spilled |
| With `rebalance=False`, a copy of two long items won by running them side by side, and split the piece | 1 of about 50,000 | The first node gets the time that they take in turn |
| The wait for a stuck merge doubled with each stuck node | 2 of about 50,000 | It stops at 30 s |
| Workers grew unchecked while a spill was under way, and overfilled the node | 1 of 100,000 | The check goes on during a spill |
| Copies of a hung merge tried 19 faulty nodes in turn, at doubling intervals | 1 of 100,000 | Further copies go to a node that has finished something |

A merge that hangs in a whole round is moved to the other operand's node, or to a stand-in. Redoing the stuck node's
items would have needed no change to the plan, but a merely slow `op` would then cost a node's whole map.

## 100,000 seeds

Seeds 30,000 to 129,999 at commit 6393873 took 870 s on 14 processes, and four failed. Two are the last rows above; the
other two were these:

- 92112 hung. One job's hung items hold a node's memory, so a second job's merge cannot start there, and the first job
  waits on the other nodes for memory that the second holds. The driver could not see a merge that had not started.
  A node now reports such a merge as running, and the driver moves it like any that hangs.
- 106310 ended with extra partials under `rebalance=False`. Its link is a thousand times slower than assumed and its model too
  small to measure that, so nodes that wait for their items were taken for stuck. A node now says that it awaits items, and gets a minute.

With those fixes, the same 100,000 seeds all passed at 9cc6e4d. A later fix brought five hangs (see [recovery.md](recovery.md)); after
its repair they all passed again, at 1e7fa7a.

## The driver's cost

A healthy job of 100 items of 0.1 s for each two-worker node. CPU seconds are those inside `Coordinator`, without
heartbeats, from one run each on a machine with more busy processes than cores.

| Nodes | Even: messages | CPU s | Clustered costs: messages | CPU s |
|---|---|---|---|---|
| 10 | 143 | 0.009 | 189 | 0.019 |
| 100 | 1,454 | 0.044 | 2,157 | 0.17 |
| 300 | 4,053 | 0.11 | 5,618 | 0.44 |
| 1,000 | 13,502 | 0.61 | 16,558 | 1.11 |

The first version took 1.9 s and 3.2 s at 1,000 nodes, because every decision priced every node's outlook. That search now
runs at most once in 0.5 ms times the number of nodes. It is still most of the cost, and it grows with the job's length.

## Balance

300 nodes of 32 workers, items of 0.1 s on average, 400 MB partials, 10 Gbit/s. Clustered costs are log-normal, in 1,000
runs of equal items. Busy is measured from the first node's start to the round's. One seed each.

| Items | Costs | Cores busy | Pieces a node: mean (most) |
|---|---|---|---|
| 1,200,000 | even | 97.5% | 1 (1) |
| 1,250,000 | even | 95.6% | 1.3 (2) |
| 1,200,000 | clustered | 94.5% | 4.1 (10) |
| 1,250,000 | clustered | 92.4% | 3.9 (10) |

A wrong guess: these fell to 75.5% and 73.9% on clustered costs, and we suspected the slower search. With no pause in
the search, a smaller version of the job stayed at 75.5%. The cause was the simulated model: 4 MB is too little to measure a link
by, so each further partial was priced at the assumed 1 Gbit/s. A real first job with a small model and large partials on a
fast network pays the same.

## Two seeds that fail

At e991329, 2 of the first 100,000 seeds fail. Both are in the driver's rules for attempts, and neither gives a wrong answer.

- **50425** ends with an `OSError` while a healthy node is left. That node last failed 18 s earlier, still counts as ailing, and gets no last chance.
  Its failure was probably heard late: `Attempts._give_up` goes by when the driver heard of it.
- **53601** outlasts the limit. Merges hang on four of six nodes, and one merge goes from one of those to the next while its allowance doubles.
  Nothing prefers a node that has finished merges.

## 100,000 seeds with stalls, crowds and hints

At c939470, 22 of the first 100,000 seeds failed or ran for minutes. None gave wrong bits. We suspected stalled threads and
admission by shares. That was mostly wrong: the commonest cause needs only tight memory and one loss during a round.
`tests/core/test_rare_states.py` has the engine's causes as written scenarios, each of which failed before its fix.

| Seeds | What happened | Fix |
|---|---|---|
| 8691, 9852, 19259, 29637, 74345, 75276, 80328, 80874, 90897, 94745, 98124, 98266 | A node was lost in a striped round. The others stayed in it, which pins their pieces and buffers, so they had no room to map the lost items. | A striped round whose pieces no longer tile is called off once it breaks or stands still. Not at once, since the lost node may have sent its all. |
| 92039 | A hung merge went from one untried node to the next, at doubling allowances, though one node had finished merges | Its items go to nodes that have finished a merge: 42 s |
| 16694 | A stopped item was given to a proven node, and a wrong hint had an unproven one steal it, again and again | The same rule holds for steals: 93 s |
| 36943 | `NoProgress`, while a sound node was only waiting for memory | Waiting nodes count as hope |
| 47500 | `OSError`, while a node that had recovered 3 s before was back from a cut. Its old failures came in a fresh status. | The status says when an attempt last failed |
| 13546 | `OutOfMemory`: another job's round began during a task's last try, and its buffers squeezed the task out | Such a try does not count |
| 16738 | 2,048 lost items were dealt as 2,036 spans. The limit for a share ignored the running tasks of takers that could not steal. | The limit is never earlier than the takers could finish: 1 s of processor time for the seed, from 139 s |
| 40703, 73749 | The simulator's own: a restart loop booted nodes after the jobs, and they ticked through the simulated day | They stay down |
| 14086, 16177 | The check's own, see below | |

In 14086 the only item hangs on one node after another, so the manual allows it 600 s and then 1,200 s. In 16177 an item takes
minutes on a slow node, so a hung one is allowed ten times that. The limit of 900 s was wrong for both. The simulator now waits out
just those two allowances, from its own records. Its earlier excuse, for any task that hung twice, would have covered 16694 and 92039 too.

16177 also shows what a very wrong hint costs. It calls a running item thousands of times longer than the others, so no move seems to
shorten the job, and four idle nodes leave a slow one its items for 460 s. That is left as it is.

A written scenario found one more. A failing node's pause doubled with each wave of failures, so a burst of nine made the first
pause 32 s, and a 3 s outage cost the node its place. The pause now doubles with each failed trial.

Later seeds found four more. The first two are pinned only as seeds, since the written scenarios that we tried did not reach them.

| Seed | What happened | Fix |
|---|---|---|
| 101594 | `WorkerCrashed`, with a node untried for over a second. The one last chance had gone to nodes that grew stale before it. | Each node has its own |
| 111041 | A node with no free core was relieved of an item and stole it back in the same decision, for ever | Relief bars it from stealing for a while, as a steal does |
| 111222 | The check's own. A gathered merge did not fit on the mended node, and the job rightly waited for a lost one. | Only then, the simulator mends the other nodes too |
| 121369 | The check's own. Nodes that a gathered merge did not fit on sat out, and their items counted as mapped twice. | Such a job does not count as undisturbed |

At dec2180, 10 of 100,200 seeds ended with an `OSError` or `WorkerCrashed` that the check calls needless. We suspected the
new rules for trials and last chances. Each node's standing at the verdict showed two other causes.

| Seeds | What happened | Fix |
|---|---|---|
| 67165 | A healthy node was set aside for restarting, and also waited for memory. Either alone delays a verdict, but with both it counted as neither present nor set aside. | Waiting does not bar a recall. It is pinned as a seed and on the roster, since the written scenarios that we tried did not reach it. |
| 4493, 13707, 16880, 17778, 22773, 33643, 75612, 77758, 97538 | Gathered jobs, whose nodes have had no extra memory since 5f0c114. Every healthy node had sat out because the work did not fit, and only sick ones were left. The check for tries counts a node as able if two partials fit on it. | The check asks whether the node sat out and is too small by the simulator's own sizes. The user still sees the sick node's error, and not the others' lack of memory. |

## Hangs behind stuck nodes

Three seeds hung at 21a9ace. We suspected the new rules for `on_error`, GPUs and memory. Those only led the seeds to older gaps:
each time the job waited on nodes with a stalled thread or a worker that cannot be killed, while a healthy node stood idle.

| Seed | What happened | Fix |
|---|---|---|
| 29302 | The only node that was not failing had a stalled add. A recovered node had no items left, so no trial could clear it. | If no node can take over from a stalled one, failing nodes are recalled too: 94 s |
| 29406 | The only item crashed on one node again and again. The other node's memory was held by a killed worker that never exited, and it counted as hope. | The status says how long all busy workers have been dying. After 60 s of that, or of a stalled thread, a node is no hope: the error comes at 262 s. |
| 38601 | A bad item needed a third failure. It went to one untried node after another, and hung on each at a doubling allowance. | A stall on a node that has mapped nothing counts as a try for all such nodes: 135 s |

We rejected two simpler rules without building them. To give up on any node that has long been blocked would fail jobs whose sound node is only busy with other jobs.
To keep a stalled item on proven nodes alone would blame it for a fault of the only such node, and `on_error` would then replace a sound item.

## Seeds of all ranges

`--mixed` takes seeds from 33 ranges in turn: `persist`, `out=`, submitted jobs, and six of faults and kinds of job, each plain, with streams, with people, with both, and as if large.

| Seed | What happened | Fix |
|---|---|---|
| 300004414 | A dead caller's hung items held all the cores of a node, and only a driver stops those. The resumed job waited for that node's second opinion. | A node ends a silent driver's idle task after the driver's allowance, if another job wants to run |
| 150000383 | Under `on_error`, every sound item failed on the only node while it was sick. The verdict then waited a minute for a restart, and the node's last chance went on a bad item. | After such a wait, the search starts again once |
| 400001312, 408060370, 425070031, 450070043, 475070039, 500000227 and two more | A crawling link had no other to be compared with, or no measured rate | See [slow-links.md](slow-links.md) |
| 400010046 | A merge hung for its allowance of 516 s, and was tried on the same node for twice that, since no other had finished a merge | A merge that was idle moves to any other node. The check now waits out a merge's first allowance, as it does an item's. |
| 408010097 | The check's own. One item took 493 s on a slow node, and only `speculate` would race it. | The check waits for one running item on a slow node |
| 150060110 | The check's own. Every item was bad, so the job had to fail, and a sick node's merge failed first. | That error is allowed there |
| 400100152 | The check's own. The only node refused connections, and restarted behind a partition. | A node that the driver could never reach does not count against `NoNodesLeft` |
| 125004162 | The check's own. The mended node was too small for a gathered merge, and the others were cut off, so `NoNodesLeft` was right. | A node that has long been out of reach does not count against that error |
| 275000156 | Under `on_error`, `fn` had returned on a node only when it was a witness. So the node never counted as failing, and no sound item could confirm its failures. A bad item was tried there 130 times a second, without end. | While no item is sound, three failures in a row make a node failing: an error at 62 s |
| 800000310 | Four of six nodes had a worker that could not be killed, and the other two had failed at a bad item. Items went from one stuck node to the next. An idle stuck node counted as working, so the two were never recalled. | A stuck node counts as blocked, and takes no other's items: 177 s |
| 700000272 | Every item was bad, and two nodes took over a minute to fetch a page. While one waited, the failing nodes were recalled with clean records, so all were never failing at once, and no verdict came. | Until `fn` has returned, the pause between recalls doubles while nodes fetch items. To double it behind any blocked node made seed 100045107 hang. |

Seed 425000209 hangs at b17ef87f, and 9bd79edc mended it.

### The last failures

None gave wrong bits or lost a save. The limit is about 900 s after the faults stop, and so are these times.

| Seed | What happened | Fix |
|---|---|---|
| 408000205, 450000650, 400000781 | Rounds crawled, and the evidence named no node | [One rule](slow-links.md#one-rule-for-any-crawling-round): 209, 57 and 117 s |
| 800000284 | The only sound node fetched the inputs from slow ones | [It tries the driver](slow-links.md#slow-relays) |
| 475012203, 700000272 | Every item was bad. A try took over a minute: in the second for its slow links, and in the first, where we had blamed those too, for its long item. So each node's last chance left all the others stale, and due another. | Once an item's retries have taken a minute, no node gets a last chance at it that has tried it: 470 and 220 s |
| 450002936 | A true hang. The open sections had only bad items, and no more were opened since `fn` had returned. But that was for a witness, which leaves no item to probe with. | Sections open until a sound item counts: 207 s |
| 200002646 | A needless `WorkerCrashed` under `on_error`. The only node had a turn every 1.5 s, and got a retry every second. Retries go before the probe, so a run of bad items passed for an outage. | They take turns: 11 s |
| 425000500 | A piece that was fetched for an abandoned round lay across a later cut, and was kept | It goes once any of its items is delivered |

In these the check asked for more than the manual allows, and was changed:

| Seed | What happened | The check now |
|---|---|---|
| 425000802 | The only item is bad, takes 299 s, and is tried on three nodes | Does not count one try on each node against the limit |
| 525001112 | No hang. An `imap` has 2,836 runs, each of which takes 0.4 s on the caller's link. | Does not count one crossing for each delivered run |
| 25000437, 475001985 | An item hangs on several nodes in turn, each time for twice as long | Waits that out if each hang is on another node, and that node has finished an item or the item is bad |
| 75001666 | With `speculate`, a bad item hangs on the last nodes that have not failed it | Waits for its allowance, since no copy can win |
| 8000402 | Four nodes are too small, and three receive no large packet, so take no orders | Allows `NoNodesLeft`, whose message now names the large packets |

Seeds in order showed one failure in thousands. It was far quicker to draw all 100,000 scenarios, which takes seconds, and to play the risky ones first: 1,300 with a crawling link or a long bad item showed six new failures.

### What a seed costs

A seed of this mix takes about 0.6 s of a busy machine's core, so 100,000 take 1,000 core-minutes. Those with churn take twice that, and the slowest 1.4% take a fifth of the time.
The profile is flat. Nodes' decisions are half of it and the driver's a quarter, and no function has 4% by itself. Most events are heartbeats, which the checks need.

| Option | Verdict |
|---|---|
| **An optimized build of Python** | 40 seeds took 24 s on a plain build of 3.11, and 15 s on conda-forge's 3.14. In another run its 3.11 took 5% longer than its 3.14. We use that, since floats add up there as in the tests. |
| **Rarer collections of garbage** | A tenth less, in one run |
| **Fewer objects in `ranges`** | It had 6% of the time. Not measured alone. |
| Compiling `_core` with mypyc | Dropped. It turns generators into lists, so the seeds would test other code. |

### How many have run

**No run of 100,000 seeds on one commit has been clean yet:** [five failed in the first](#all-100000-on-one-commit), and [two in the second](#the-second-100000). These runs came before those.

| Code | Seeds | Failed |
|---|---|---|
| a1eff59a | 3,443 | 2 |
| Five states between that and b0019f64 | 24,474 | 7 |
| 1c7266f8 | 8,461 | 3 |
| b0019f64, on which all those 12 have been mended | 1,154 | 0 |
| e96d64a4 | 9,997 | 3 |
| 965ef0d8 | 30,000 | 8 |
| 5aeebbe5, with the three mends above | 2,706 | 0 |
| Numbers 30,000 to 47,999 of the mix, on eight commits from 77138599 to 9ab9bd18 | 18,000 | 1, which was known |
| Those of all 100,000 with a crawling link or a long bad item, on a draft of c7561de4 | 1,289 | 6 |
| Those from number 42,000 on with bad items or lasting hangs, on adb1b2d2 | 9,858 | 5, of which 3 were a slip in a new check |
| A random part of the riskiest of those two sets, on 4dd49551, where all those are mended | 3,117 | 0 |

None gave wrong bits. Two of the 12 were faults of the new checks of saves and of rounds.
The later ones [are mended](#the-last-failures) too. At 965ef0d8 a range was added, so some 300 seeds ran on both it and the commit before.

### All 100,000 on one commit

The first 100,000 of the mix ran at 9735f090, in 55 minutes beside other work. 99,988 passed, and five failed. One was stopped, and six that were in its batch have no verdict.
None gave wrong bits or lost a save. All twelve pass now.

| Seed | What happened | Fix |
|---|---|---|
| 600001917 | A deadlock. A node fell silent in a whole round, with a piece and the persisted items that it was made of. Their repair is another job, which waited for the first one's memory. A job gives way after 5 s with nothing to run, but never during a round, and only striped rounds were called off. Lost large packets, which we suspected, only silenced the node. | If a job reads persisted items, a whole round that has lost a piece is called off once it stands still |
| 508001524, 550001921 | An `imap` on links of 9 and 12 kB/s began up to 64 small pulls, and gave them up after 2 s. Their bytes filled the caller's link for up to 16 s, so the round behind them seemed to stand still. | Each pull that is given up puts off that verdict by 0.5 s |
| 350002374 | Items were replaced without a second opinion | [A stall is no opinion](second-opinions.md#a-witness-that-stalls-seed-350002374) |
| 575002472 | A needless `WorkerCrashed` | [The driver remembers sound items](attempts.md#a-success-that-every-node-forgot-seed-575002472) |
| 800002017 | Nothing. We stopped it after 16 minutes, and suspected a busy loop. It has 986 nodes, whose gathered pieces take 10 to 12 simulated minutes to reach the caller. A simulated second costs 1.2 s, mostly in the nodes' ticks, and the seed is played twice. | None. Both plays pass at 8c6dbd41, in about 26 core-minutes. It is number 66,593 of the mix, so start it first. |

We weighed two wider rules and built neither. To call off every job's stalled whole round would help only jobs that it does not wait for.
To begin with one pull would spare a slow link the abandoned bytes, but cost every `imap` round trips at its start.
With the first two mends, the first 3,031 seeds with `persist` and 1,668 with `imap` pass.

### The second 100,000

The mends change the course of other seeds, so each full run has found new failures.

| Code | Seeds | Failed |
|---|---|---|
| d808de42 | 83,500 | 108002392: [a stand-in went unlisted](bugs/result-overtook-its-stand-ins.md). 16818677 mends it, and changes only jobs with `on_error`. |
| 16818677 | All 21,443 with `on_error`, and the 13,063 others that had yet to run | 175002658, **which is open.** A job of two items, one of them bad, has not ended after 900 s. Its nodes had crashed or had workers that could not be killed. It fails at d808de42 too. |

### Sweeps

The mix has no sweeps, so 1,618 seeds of `sweeps.draw_sweep` ran by themselves at 76db74cc, from 0, 100,000,000 and 108,000,000 on.
Two failed, and the fault was the check's. In 108000033 and 108000513 one worker was left for 1,256 and 925 s of items, and it was mapping steadily at the limit of 900 s.
A sweep's work is now added to the limit, as that of a job with a checkpoint is, and both pass.

## Owners of waits, sites, and checks that were restored

`waits.py` had only bounded idleness, at 160 s. After each decision it now demands a task, a transfer, a named wait, the caller's own work, or one of six leases, each with its length.
The leases are read from the job's state, since only those of probes and retries are records in the engine.

No seed had given a job a head, lags, unfit nodes, kinds, earlier losses or a slow receiver. Those from 900,000,000 do, so that older seeds stay as they were.
The real driver still sets these one by one, so a new input can be forgotten here. Seeds do not vary the caller's memory.

The limit for a hang again allows a bad item only the tries that `retries` gives. Three exemptions of whole jobs are bounded by their causes:
only large sums may stay apart, only items across a cut may be mapped twice, and a long item may cost a section one round for each other node.
