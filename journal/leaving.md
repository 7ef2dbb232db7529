# Nodes that leave, and a batch system's signals

## Problem

A node that got SIGTERM closed its connections, and its finished items were mapped again. On three nodes that each lived 4 s, a job of 18 core-seconds never finished.
Spot machines and short allocations behave so, only more slowly.

## The design that was kept

- **A leaving node is not live, but its pieces count.** The other choice was a flag on a live node. Every place that picks a node for work would then have had to look at the flag,
  while only a few ask whose pieces count. It still takes part in rounds, so a job that is all mapped finishes even if every node is leaving.
- **The heir is given the piece's items as well as the piece.** It folds the piece into its own tree as if it had mapped them, with the merges that it has for any `op`.
  [Sending ahead](sending-ahead.md) had declined that, for fear of new rules for items that move. None were needed: a partial whose sibling is taken away already becomes a piece.
  If the transfer fails, the same orders drop the copy and take the items back.
- **Copies no longer share the round's transfers.** A node may have to leave after a round has broken, while lost items are mapped again.
- **Running items.** For 2 s finished partials wait for them, since every gap costs further pieces. Then they go without. After SIGTERM an item gets 10 s, because a plain `kill` has no SIGKILL behind it.
  `treefold drain` waits for items and for an heir without limit, since whoever runs it wants to lose nothing.
- **The handover is given up** when it has stood still for 30 s and for as long as the others would need to redo the work.

## Pieces pile up

The first version was right in every seed but one, and passed the case above. Under long churn it collapsed. Each departure cut the items further, each cut made more pieces,
and every piece was sent again whenever its holder left. `python -m simulator.churn` then had 12 nodes of 4 workers, 4,800 uneven items of 1.5 s, 400 MB partials and 30 s of notice.
With no fault it takes 158 s. These rows have `--life 40`, so a node leaves every 3.3 s. Each adds to the one above, on one seed:

| | Striped | Whole |
|---|---|---|
| Unstarted items spread over all nodes, as a lost node's are | Not run to the end | Not run to the end. One node sent 37 pieces where 13 would have covered its items. |
| Each unstarted range goes whole to one node | Not run to the end | 481 s, 69 nodes killed before they were done |
| A leaving node first merges its sibling pieces | 436 s, 53 killed | 722 s, 44 killed |
| A newcomer takes a whole waiting range, and does not steal a part | **180 s, none killed**, 9.6 pieces a departure | 409 s, 37 killed |
| After 10 s, pieces that are quicker to map than to send are given up | 180 s | 349 s, 24 killed |

We had guessed that merging would be the cure. It was the newcomer's rule, which keeps the number of gaps near the number of nodes. Without it every replacement adds a gap for good.

With all of them, against a node that is simply killed, which is what SIGTERM used to amount to:

| Links, and a node's life | Killed | Leaving |
|---|---|---|
| 10 Gbit/s, 100 s | 387 s, each item mapped 2.45 times | 171 s, 1.00 times (180 s if merged whole) |
| 1 Gbit/s, 300 s (174 s with no fault) | 346 s, 1.60 times | 217 s, 1.02 times |
| 1 Gbit/s, 100 s | 458 s, 2.43 times | 460 s, 2.10 times |

The limit is one transfer a departure, and we are at 8 to 10, because a range of finished items is that many subtrees. In the last row ten transfers take longer than the notice, and nothing is gained.
On real processes over loopback, a node with 16 items of 400 MB exited 1.6 s after SIGTERM, striped or whole, and no item was mapped twice.

An heir keeps what it has inherited until the job ends, on disk if need be. One that outlives hundreds of others would do better to merge published pieces and free them.
That needs the driver to know that a piece may vanish, which today means that the node has forgotten the job.

## What the seeds found

Seeds from 100,000,000 on have departures and priorities. We first gave three tenths of the old seeds departures too, and a planted bug was then no longer caught by any of the first 400.
For 146 old seeds, the end time and each node's items and orders were the same before and after this change.

- A leaving node published the partials of a job that had already failed there.
- A fetch had 30 s of patience, so a cut link used up the whole notice. An heir now waits 5 s, and after two heirs have failed the pieces pass through the driver.
- The checker took a leaving node for one that could have tried a failing item, and had no rule for a job whose only nodes with GPUs had gone.

Another 50,000 seeds found three faults, of which the last needs no departure, and a wait on unkillable workers that is in [the simulator's entry](simulator.md):

- Under `on_error`, a job gave up while the one item that could show `fn` to be sound was running on a leaving node.
- A worker that was stuck in a system call died of its SIGTERM 8 s later, and that counted against its item. After SIGTERM no map's crash counts now.
- Under `on_error`, a job gave up although its only sound node had failed at nothing but one bad item. That node now first tries another.

The checker was wrong twice more. It counted nodes without GPUs as having room for a GPU job, and asked for one partial a node after `speculate=True` had raced a merge of 5 s.

## Signals

Slurm's manual for `sbatch` says that `--signal` goes to all job steps and not to the batch shell, or with `B:` to that shell alone, and may come up to 60 s early.
So nodes pass SIGUSR1 and SIGUSR2 on to their callers, and `treefold run` passes them to its script. Before, either killed a node or a worker.
At the time limit each task gets SIGTERM, and SIGKILL after `KillWait`. By its source, `srun` answers SIGTERM by sending SIGKILL to its tasks, so nothing can be saved then.

A script with no handler could have been made to ignore the warning and go on. We let the signal end it once the save is done, as it did before, so that a batch script can wait for it and requeue.
Handlers are set only under `treefold run` and only by a call with a checkpoint, since a library should not take a program's signals.

## Priorities

They are strict, so a low job can starve. Ageing would bound that, but then no job could be sure to stay in the background, and the rate would be one more constant.
A node applies its rule for users' shares to each priority, counting only that one and those above it. Otherwise an urgent job would get only 2/n of the nodes.
`treefold cancel` fails the job on each node. A status already carries a failure until the driver has heard it, and the cores are free even if the driver is paused.

## What a leaving node gives up

After 10 s the node gives up what is quicker to map again than to send. If the caller is silent, the node hands over to one of four others that the job has named, or else waits a minute. It hands nothing over if the caller lacks any of its items' output, and those items are then mapped again.
