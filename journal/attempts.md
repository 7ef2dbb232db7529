# Attempts and blame

## Problem

Release 0.1.0 had six remedies for late or failing work (orphans, steal, race, relieve, withdraw, last try) in four files. Programs written to probe it showed three faults:

- **A wrong sum on a healthy cluster**, 153 for 357. A slow shot was raced by a second copy, and both wrote `shot7.bin`.
- **A sick node was never put out.** Being idle, it stole more. Two such nodes beside two healthy ones gave `WorkerCrashed` in 0.5 s.
- **One stale mount ended the job**, since no exception was retried.

The simulator could see none of this. Its crashes came three at most, it excused `WorkerCrashed` after three, and it did not look at overlaps.

## One attempt at a time

Every remedy now only *takes* items from a node. They are given out again when no node that answers may be mapping them, going by its last status and by all
the orders that it may still be following. A steal is an *offer*: the victim begins no more of the span, and it moves once the victim has said so. The old steal
gave up waiting after 1.5 s, and killed a task that it had lost only after 1 s; both were overlaps. A broken connection no longer counts as silence either, because a
damaged frame then handed a healthy node's running items to others.

When a silent node comes back and shares a running item with another, one must stop. The first attempt has done more work, but the copy may have truncated its file. We stop the first.

`killpg` was not enough. An independent check got 48 for 40 from `timeout 60 solver`, which makes a process group of its own and ran on beside the retry. The zygote
now adopts orphans, and reports a worker's exit only when that worker's have gone. To tell whose they are, we first had each worker adopt its own (`6f033f4`). It never reaped them, and
`os.system("true &")` left 4,000 zombies. A worker now marks its descendants with an unused resource limit, which survives `setsid` and `env -i`.

## Which item failed

A task is about 50 ms of items, and a crash used to be narrowed by halving, which runs a bad item log n more times than `retries` says. A worker now writes its item's index to a word of
shared memory. That also tells a slow task from a stuck item. Halving remains for crashes in `op`.

## Two witnesses

We wanted a bad item to run exactly `retries + 1` times, and no error while a healthy node is left. Three rules were considered:

| Rule | Why not, or why |
|---|---|
| Count failures on nodes that have ever succeeded | A mount that goes stale in mid-job makes idle nodes look well. Three of them convict a sound item. The simulator's planted bug is this rule. |
| Try every node | 300 attempts at a bad shot. |
| **Count a failure once its node has mapped an item since** | Chosen. An idle node is given a *probe*: a finished item, whose value is dropped. |

Probes only ever follow a failure that would otherwise end the job. We did not use them to readmit sick nodes, since a probe that crashes could destroy the file that a counted item wrote.

## When a node sits out

The first version set a node aside once three waves of its failures had succeeded elsewhere. A reviewer's story showed the cost: instant errors make three waves in milliseconds, so a short outage of a
shared filesystem removed healthy nodes, with their finished work. But nothing is gained by that until another node is idle. So an ailing node now pauses, tries one item after doubling waits, and sits out only then.

| Outage, in a simulated 260 s job on 16 nodes | At once (`12beead`): nodes out, s | Deferred: nodes out, s |
|---|---|---|
| 1 s | 3, 290 | 0, 257 |
| 2 s | 6, 380 | 0, 256 |
| 5 s | 11, 679 | 0, 259 |

An outage that outlasts every running item still ends the job, as a mistyped path does. Without the pause, a sick node hands thousands of items to the others one at a time.

A node that sits out loses its pieces too. Keeping them would save 1/n of a job, but we cannot tell a stale mount from bad memory.

A stall first counted as one failure. A node that hung on every item then cost three allowances, 96 s against 33 s now that one stall pauses it.

## A retry splits a piece

An item that leaves a node cuts its span into about a dozen pieces, each a whole partial. In a simulated job 39 passing failures raised the pieces from 30 to 387. So with partials of 8 MiB or more, the first
retry stays on its node. The better fix is to merge across nodes during the map, which does not exist yet.

## What the seeds found

The first 10,000 seeds with the new faults had seven failures, and later ones about one in 8,000. Nearly all were a wait for the wrong thing:

- A verdict waited for a node that was silent for ever, deaf, or too busy ever to try the item. Each such wait now has a bound.
- A node that had been set aside had recovered, while the only better one was stuck. Nodes are recalled with a clean record.
- Two nodes that could not start a round's merges passed them back and forth.
- A job that was neither admitted nor refused held its items, and starved its children in the broadcast.

Twice the checker was wrong. It measured silence for a link, where the driver measures it for a job. And its grace of 0.5 s after a lapse assumed that the next order arrives promptly.

One of 100,000 seeds passed items among several nodes that could start nothing, for ever. A node that is robbed in that state now waits twice as long before it steals, and the wait before it is helped stops at a minute.

Seed 306912 took 1,160 s for a limit of 900. Its only working node was twenty times slower, with four merges of 287 s, while a sick one that had recovered stayed set aside. A sick node is now
recalled, once, when every live node is stuck at a round's merge, and the job takes 80 s. Gray and flapping nodes are not: to find that they are still so costs seconds, where a sick one fails at once.

## Hanging twice

A doubled allowance can pass the simulator's limit. It first excused that by ending the hang and granting the limit again, to every job. Now the task stays hung until it is stopped, only its own job
gets the rest of its allowance, and a job that races gets nothing, as before there were stops. That showed that racing copies doubled each other's allowances: four took 4,842 s to stop, and now take 640.

With a hang forced on every node, 5 of 1,794 small scenarios passed the limit. One was that doubling. The others are waits that the rules ask for, such as for two items that hang in turn before any has finished.

That extension is gone. Without it no hang passed the limit in the seeds up to 7,500 that have a hang or a sickness, on up to nine nodes. A story pins the doubled allowance with exact bounds.

## A node's own threads

A stalled add counted as progress for ever, and a round that stood still was blamed on its first holder: 13 healthy nodes of 16 were put out, and never the one that had not joined.
A status now gives the age of the node's own work and the last round that it joined. Both jobs end within 45 simulated seconds, with only the culprits set aside.
The cause for a stalled add is not cleared when the add is no longer reported. Taking the items away can end the report, and the node would then steal work and stall again.

## Merges that hang on several nodes (seed 53601)

A stuck merge was tried twice on each node, with a doubled allowance each time, so the third node cost 480 s. Preferring nodes that have finished merges does not help: in the real case every node had.
Now a stuck merge moves after one stop if another node has finished a merge and mapping its node's items again takes less than the second wait. On the next two nodes its allowance starts afresh.
After those it doubles as before, or a merge that is only slow would put out every node in turn. Our first version also moved a *round's* merge that way, which mapped items again that the round could have fetched.

## A node that recovered during the caller's pause (seed 50425)

The last chance went to nodes whose failures had been *heard* over a second ago, and a caller that wakes hears all of them at once. Dating a failure by the clock in the status that brought it mended the real case but
not the seed: a status holds eight failures, and the ninth comes only after the caller's answer. So failures are dated by the first status of an unbroken run that has any.

## A share of sick nodes

Once crowded nodes admitted a job to only a share of the cluster, a mistyped path no longer failed: the verdict waited for nodes that would not admit the job until the cluster had emptied. A job whose
live nodes all fail, or that has no node to spare for a verdict, now tells every node that it is first in its order. That alone was not enough. A late node gets only retries, which said nothing against it, so it had to fail
every item in turn, each time waiting for a core. Three waves with no success now make it doubted. Beside eleven callers on twelve simulated nodes the error comes after 20 s; before, the crowd ended first, at 142 s.

## Items behind a spinning one

A busy item is left alone until nearly all are done, so one that spun on a node's only worker, with `rebalance=False`, hung the job. Counting the items behind it as done would restart
every long item of a job whose first items were trivial. Idle nodes take them instead, after ten minutes, which wastes no work. If it has the cluster's only worker, it still hangs the job.

## The exact waits

The manual says only that a verdict may wait, since no user acts on more.

A verdict waits 10 s for a node that has gone silent, and for as long as it takes if the item has failed only on nodes that often fail where that one succeeds.
There is none while no node is present. Unless two sound nodes agree, it waits for a node that is busy with other jobs (under `on_error`, in any case for one that has been away), but not for one that its own hung writes, or workers that cannot be killed, have held up for 60 s.
A merge is at fault once it has failed on two nodes that can do other merges. Its operands stay intact, even if `op` works in place.

| Under `on_error`, an item that | Is replaced |
|---|---|
| Crashes its worker, or raises what is retried | Once it has failed `retries` more times, each inside `fn`, on a node where `fn` has returned since. While some node has not tried it, that waits until all else is mapped. A node that is restarting gets up to a minute to try it, unless it has failed on two sound nodes. So it does without `on_error`. With a checkpoint, the wait ends with each section, and up to 8 times a call another node tries first, unless other jobs keep it busy for 10 s, or twice the call's longest task. After a crash the exception is a `WorkerCrashed`. If `fn` returns for no item, the job still fails, but only once each has been tried, on two nodes if there are two. So a mistyped path costs a new worker for every item. |
| Raises any other `Exception` | Once it has also failed on another node, where `fn` returns for other items. For want of such a node, up to `retries` others try it. A task's failed items are tried together, by a worker that is running anyway. If `fn` returns there, that node maps them. With no other node, or with `retries=0`, at once. If the only other nodes are silent, busy or restarting, they are waited for as above. |

A busy item is stopped only once at least 9 items are done. So items that spin on all the workers, or are over 1% of the job, hang it. A node whose worker cannot be killed counts as lost until the worker has gone.

## A node that came too late for any other item

`test_a_bad_item_gets_no_more` failed now and then, with 8 tries for 6. We suspected the turns of probes, and the recall of unasked nodes. Both guesses were wrong.
Busy cores alone gave no failure in 210 jobs. Pausing the nodes at random, for up to 2 s, gave 5 in 150.

A node that starts late loses all its items to the others, so a retry is the first that it runs. Idle, with a failure and no success, it counted as failing. Its try was discounted, and nothing probed it.
If the item then succeeded, the node sat out as sick, in 3 of 78 jobs.

- While all of such a node's failures are at one item, its try stands until a probe decides. If the probe fails, the item gets that try back.
- That item is no proof of sickness if it also failed on a node that maps items. The node stays doubted, so it gets items only if no other can. A probe would clear it, but would call `fn` again in a job that is going well.

With the same pauses, none of 480 jobs then had an extra try or a node that sat out.

## A success that every node forgot (seed 575002472)

The caller of an `imap` was away, so the nodes dropped the job. All its sound items had been delivered, and only the nodes had known which those were.
That left nothing to probe with, and the last bad item ended the job in spite of `on_error`. The driver now keeps the last sound items that each node has listed.
