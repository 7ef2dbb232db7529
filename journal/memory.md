# Keeping a node within its memory

A node knows exactly what it has put in shared memory. It cannot know what `fn` will allocate, so it polls its workers.
A cgroup for each worker would be exact, but needs a delegation that Slurm jobs and containers often lack. `RLIMIT_DATA`
counts address space, so it would refuse a large `np.zeros` that is never touched. Neither was tried.

## Measuring from outside

The ledger always said that the node was within its limit. The kernel did not:

| Case | Limit | Measured | Cause |
|---|---|---|---|
| `fn` runs a program that takes 500 MB | 1,000 MB | 2,093 MB | Workers' children were not counted. |
| 32 workers begin 100 MB items together | 2,000 MB | 2,176 MB | They grew between two measurements. |
| A 600 MB partial on 4 workers | 1,000 MB | 1,023 MB | The same. |
| 32 workers that do nothing | 400 MB | 219 MB, with 3 MB in the ledger | Pages that a fork has copied look like those it shares. |

So a worker now counts with its children, its page tables and a flat 8 MB, and tasks are stopped by where their growth is
heading. PSS would be exact for forks, but reading it walks the page tables, which the node's event loop cannot wait for.

The first gauge made that mistake itself: it read PSS from 34 processes in turn, so one sample mixed different moments. It
showed 8.09 GB on an 8 GB node, and we suspected the gauge. A faster one showed 9.09 GB.

That overshoot had two causes, found by timing the node's loop. Reserving disk space for a result blocked the loop for
35 to 185 ms, just when memory was short. And a killed worker that had mapped a 2 GB model took 60 to 330 ms to go, while
the node counted its memory as free and let the others grow. With disk reserved on a thread, six runs peaked at 7.43 to
8.06 GB. With growing workers also stopped while others are dying, eight runs peaked at 6.74 to 7.59 GB.

The victim used to be the largest worker, which may belong to a well-behaved job. It is now the one furthest beyond the
estimate that it was started with.

## What keeping freed memory costs

Workers tell malloc to keep freed blocks. With 8 workers, a 400 MB model and 100 MB partials, two runs each:

| Job | Peak, keeping | Peak, not keeping | The bound |
|---|---|---|---|
| `operator.add` | 2,523 to 2,623 MB | 1,958 to 2,288 MB | 3,500 MB |
| A user's `op` | 2,932 to 3,132 MB | 2,712 to 2,784 MB | 3,500 MB |
| `fn` with temporaries | 3,019 to 3,120 MB | 2,463 to 2,516 MB | 3,400 MB |

It costs up to about one partial a worker. It cannot break `--memory`, because kept memory is measured like any other. But
it did break the bound of three partials a worker, once every sixteenth item was slow: finished partials piled up behind
the slow ones, workers went idle, and each idle worker's kept partial was in nobody's count. With a user's `op` the peak was
3,859 MB against 3,558. Counting one partial for every worker, and checking the count before merges too, gave 3,357 MB.
An `op` that writes to its operand went from 4,019 to 3,612 MB, still over, by its copy-on-write copies. Reserving for those
too gave 3,606 MB and took 10% longer, so we did not.

## Other finds

- The first "user's op" in the tests was `left += right; return left`. treefold recognised it as elementwise, so those runs
  measured the wrong path. The workload now asserts which reduction ran.
- One sealed message with invalid UTF-8 stopped a whole node: msgspec raises `UnicodeDecodeError` for it, not `DecodeError`.
- After 1,000 jobs a node had 69 descriptors, against 33 after 10. A reference cycle kept departed drivers' files open
  until a full collection. Running a node with the collector off showed it to be the only kind of cycle.

## Only memory limits the maps

The bound of three partials a worker was kept by a count, and the count stopped the maps. Behind each slow shot, finished neighbours wait
for their sibling. On a node of 32 workers with memory to spare, heavy-tailed shots with dense 66 MB partials took 183 s where a central queue takes 78.7.

| Option | Result |
|---|---|
| No limit at all (a prototype) | 80 s. Simulated on 30 nodes: 484 s for 738, and a peak of 56 GB for 38 on clustered costs. |
| Maps wait only while possible merges would free more than one partial a worker | An `op` that works in place peaked at 2,153 MB on 4 workers, against the bound of 1,758 for even items. |
| Maps and further merges wait while results and operands in flight exceed two partials a worker | Within every bound for even items, and **80.0 s** (one run, on a busy machine). Chosen. |

So what waits for a sibling is not counted, and what could be merged is. The second part is needed because an `fn` with no math outruns the adds.
An operand counts as at most one map's result. Otherwise one large merge of a growing list would stop every map, and the first values that ride along for the trial of `op` would raise the limit fivefold.

When a map finds no memory and no merge is under way, partials that have waited for as long as writing them would take go to disk, oldest first. Other tasks go on meanwhile, unless they need those.
On 16 workers with 3.5 GB and heavy-tailed shots, that took 41.8 s with 1.4 GB on disk, and idling workers instead took 45.8. With 20 GB it took 39.0 and peaked at 4.8 GB; the queue takes 37.9 (one run each).
With even shots the peak was 2.7 GB, against 3.8 under the count, though leaves that are made in their place have a part in that.

That showed an old fault. A node of 1,500 MB held 2,142, with 1,275 in its ledger. Giving back a range of a disk file waits for the disk, and four such calls took
all the threads that also give back memory. Disks now have a thread of their own. A piece in a striped round is no longer spilled either, since the round's view kept its memory.

The pool of freed ranges was scanned at each allocation and each decision, so a gather of 10,000 results slowed every later job on the node. It is now kept sorted, with a running total.

## A full disk is not the end

A job that fits with 2 workers failed now and then with 16, on a 3 GB node with 20 MB of disk. With four such runs on four cores, two failed. Load made some partials wait long enough
to be spilled, and a refused spill failed the job, though it had only been meant to keep a core busy. Pages of items, fetched pieces and sums had the same fault: whatever found memory full went to disk, or failed the job.

Now a spill fails a job only if no task is running that could give memory back. After one refusal the job waits for its tasks. The other three halve the job's workers and ask again, as a worker's result always did.
Twelve of twelve runs then passed on the same four cores.

## A leak that was none

After 10 and 1,000 jobs a node had 44 and 67 descriptors, and 6 and 10 processes. Every tenth job has a caller of its own, and the count was taken while that caller's four workers were exiting.
A second later there were 45 descriptors and 6 processes, after each of 100, 200, 400 and 700 jobs. The benchmark now waits for that second.

## Partials that wait with even items

With a user's `op`, 32 workers peaked at 43.4 and 44.3 GB, over the bound of 43.2. The limit on bytes in flight left out every partial that waits for a sibling. But 32 workers end in any order,
so some wait even if no item is slow. Up to half a partial a worker now counts, where workers do the merges. The peak is 39.0 GB in two runs on a very busy machine.
On a quieter one it was 39.8 and 37.3 GB before, and 34.9 and 37.3 after. A warm run took 4.2 s before, and 4.5 and 4.1 after.

## Items whose need is known beforehand

Five workers whose items each grow to 0.6 GB, on a 2 GB node, began 10 items 15 times, and again so in every further call. With shots of
minutes, that is the first wave's work. Two things now give a job its first estimate, and the budget is otherwise unchanged.

- `memory_per_item=` is a floor for the estimate, and counts in the least that a node must have. Six shots of 1.8 GB on a 4.5 GB node start once each.
- A node remembers the last call's need for each caller and each `fn`'s code. The second call above begins 10 items 10 times.

The node remembers, and not the driver, since a caller's jobs return to the same nodes and no figure has to travel. The key leaves out the items,
so that an inversion over random batches gains too. Two things follow. A worker that has kept its heap does not grow in the second call, so the
remembered need falls only if the workers' whole size has. And the same code may next run on far smaller data, so a remembered need is dropped
once a node has finished an item for each worker and none has reached half of it. The price is that one outsize item throttles the first wave of the next call,
and all of it if the item comes early. The stages of a checkpointed call share one estimate, since the next is admitted before the last has ended.

## Overshoot on busy cores

At a load of about 50 on 32 cores, a leaking worker and a 5 GB item each once took a node 1 to 3% past its limit. A trace of the node's loop,
on 6 cores beside 8 spinning processes, showed three delays:

| Delay | Median | Worst |
|---|---|---|
| The node's tick is late | 0.5 ms | 8.5 ms at the 99th percentile |
| The zygote, which did the killing, gets a core | 3.1 ms | 15.6 ms |
| A killed worker of 590 MB is gone | | 50 ms, in the worst episode |

During those 50 ms another worker grew by 200 MB, and was left alone because it was within its own estimate. The rule that stopped growing
workers while others died looked only at growth beyond the estimate. So the node now sends the kill itself, and pauses any growing worker until
the memory is back. That also loses less work than stopping it did. After a second it goes on, under the old rule, since a worker may never die.

| Peak as a share of the limit, beside spinning processes | Before | After |
|---|---|---|
| The leak, 14 runs | 85 to 98.6% | 88 to 94.9% |
| The 5 GB item, 16 runs | 85 to 95.1% | 87 to 95.4% |

The overshoot itself did not come again in 78 runs of the old code, so these are causes that were seen and removed, and no proof. The two changes were not
measured apart. A late tick remains: only a cgroup could bound that.

## The order of a node's steps

A node learns what a job's tasks need by measuring its workers. To stay within its limit it does these things, in order:

1. Drops cached inputs, then ends idle workers.
2. Merges what can be merged.
3. Moves to disk the partials that wait for slow items, and those of a caller who has gone silent.
4. Runs fewer items at once. With one at a time, any partial may go to disk.
5. Stops the task that is furthest beyond its estimate, and runs it again when there is more room. This also replaces a
   worker that leaks. Other workers that are growing are paused until its memory is back, for at most a second.

If a repeated call's items need under half of what the last call's did, the node runs more at once as soon as it has finished as many items as it has workers.

A small node gives buffers for arriving inputs at most an eighth of what the job leaves free, and those for the reduction a thirty-second of its memory.
