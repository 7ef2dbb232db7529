# Nodes that keep failing

## Problem

Under 600 faults every result had the right bits, but on spot machines a job could run for ever, with no result and no error. Finished work stayed on its node until the last round, so it died with the node.
On 8 nodes of 2 workers that each lived 30 s, a job of 40 s never ended. Nor did a *heavy* one, whose image takes 3.3 s on a link, on nodes that lived 60 s and got 30 s of notice.

## Two designs

Both begin only once a job has lost a node, so a healthy job still sends one partial a node.

- **Sections** (`fc16b982`). The job is dealt and reduced a few seconds at a time, as with a checkpoint, and the caller merges the values.
- **Spare copies** (`67a83d23`). Each node publishes a piece every few seconds, and each piece is copied once. Both holders merge siblings, so each keeps a logarithmic number.

These are seconds for three seeds of `python -m simulator.churn`, on 8 nodes of 2 workers. Light is 1 MB at 1 Gbit/s. A dash is no result within the limit of 600 s.
The last two columns both have the least span and the early delivery that are described below.

| Job | Ideal | Sections, at first | Copies, at first | Sections | **Copies** (`1da0f3a1`) |
|---|---|---|---|---|---|
| Light, nodes live 30 s | 40 | -, -, - | 48, 45, 48 | 56, 55, 56 | 44, 48, 48 |
| Light, nodes live 300 s at random | 600 | Not run | 617, 623, 615 | 656, 670, 647 | 624, 627, 620 |
| Heavy, 4 nodes last, another goes every 10 s | 60 | 212, 179, 194 | 159, 156, 141 | 126, 169, 127 | 107, 94, 105 |
| Heavy, the oldest goes every 10 s | 60 | -, -, - | -, -, - | 200, 169, 156 | 94, 114, 113 |
| The same every 20 s | 60 | -, -, - | 130, 141, 224 | 98, 117, 117 | 91, 90, 94 |
| The same, merged whole | 60 | -, -, - | 115, 154, 238 | 128, 149, 143 | 97, 105, 91 |
| Heavy, nodes live 60 s, with notice | 60 | -, -, - | -, -, - | 133, 104, 120 | 96, 105, 93 |
| Heavy, nodes live 300 s at random | 600 | Not run | 739, 945, 750 | 713, 747, 696 | 681, 1082, 660 |

With no loss the short heavy job takes 72 s. The 1082 s came of two dozen copies that queued at one node. With at most three, that row is 673, 699 and 655.

On 300 nodes of one worker, with 10 Gbit/s, items of 45 s, a loss every 33 s and an ideal of 900 s, on one seed. *At risk* is the finished work that went with a node.

| Image | Sections | At risk: mean, most | Copies | At risk: mean, most |
|---|---|---|---|---|
| 400 MB | 1048 s | 106 s, 210 s | 975 s | 0 s, 0 s |
| 4 GB | 1016 s | 100 s, 181 s | 989 s | 7 s, 51 s |

**Copies won.** We had expected sections to, since a delivered value survives any loss and needs no further transfer. But:

- A section needs all its nodes to outlast the redo of a lost item. Where items are longer than the gap between losses, as on any large cluster, each redo meets another loss.
- What was mapped before the first loss lies in every section, and stays at risk until the last.
- The caller must hold a value for each level of the tree. A job that fitted in its memory could stop fitting because a node was lost.

Copies cost a second set of pieces in the nodes' memory. A node whose pieces fill a quarter of that takes none. The driver orders each copy, so none is made while it is away.

## What each further rule gains

| Rule | Why | Gain |
|---|---|---|
| **Early delivery.** If a node lives for under 200 transfers, or a round has started again twice, finished subtrees of at least a 32nd of the job go to the caller. They may fill a quarter of its memory. | The last round, with 40 pieces on 8 nodes, was longer than the gap between losses. | With notice: from no result to 180, 239 and over 250 s. Without notice it gained nothing by itself. |
| **A least span** of four transfers' worth of a node's work | Lost items were spread in spans that took 2 s to map and 3.3 s to send. | With early delivery, a loss every 10 s: from over 250 s to 123, 180 and 167. Three, six and ten transfers did about equally well. |
| **No copies** if a node lives for under 40 transfers, or 200 with notice. Lost items go to the youngest of equal nodes. | Copying again after each loss filled the links. And ties went to the oldest node, which went next: one job lost its last 32 items for over two minutes. | Together, the same job: 94, 114 and 113 s |
| Nodes **publish pieces even where none is copied** | Only a piece can be delivered early, and a node that did not outlive its span had none. A test with lives of 36 transfers found it, by passing its 120 s in 2 of 25 runs on a loaded machine. | Simulated, on 2 nodes that live 30 transfers: from no result on three seeds to 119, 130 and 125 s. Three heavy jobs stayed within their spread: 104 to 198 s before, and 99 to 215 after. |
| **A round keeps its bytes** if a lost piece has a copy. Each partial carries the XOR of random numbers of its tasks. | Without that, a copy could not be told from another attempt, whose bits may differ. | Not measured alone |
| **A leaving node stays** for a round that it has a part in | Each departure had the round planned again | Not measured alone |
| With a checkpoint, **a section that has lost items is cut** around them | Its other nodes' work waited for the redo, and met the next loss | With the least span, on real processes: from 199 s, with 52 s between saves, to 141 s and 29 s |
| **A lone loss guards no job** that is under 24 s old, and never causes early delivery | One loss in a job of a second read as nodes that live 4 s, and the caller received the image twice | It costs: the job with a loss every 10 s now takes 134, 116 and 123 s |

Charging three times as much for a piece, in place of the least span, did not end the job with a loss every 10 s.
The period is Young's, the root of twice a transfer times a node's life. It is kept between 4 and 12 s, and is at least five transfers. A transfer's time is measured on the copies themselves, since a small model shows no link's rate.

## The aims

**A further loss redoes at most 30 s, or ten transfers.** Met, but for the cases below. `python -m benchmarks.churn replaced --life 400 --ideal-s 210`, on real processes at a load of 55 to 70 on 32 cores:

| | The first loss | Further losses |
|---|---|---|
| Light | 48 s | 5.5, 3 and 4 s |
| Heavy, in two runs | 48 s | 9, 9.5, 10 and 5.5 s; 9, 9.5, 11 and 0 s |

It is missed where nodes live for under about 100 transfers: in the simulator the worst loss then costs 31 to 61 s, against ten transfers of 33 s.
A list is published in at most 32 pieces a node, since nodes cannot merge those, so there a loss may cost a 32nd of the node's share. A running item is always lost.

**Four hours on 1,000 x 64, losing a tenth of the nodes an hour, end within 2% of the ideal.** Met, in a reduced model.
After 400 losses the job ended at 14,553 s, against an ideal of 14,398 s, which is 1.1% over. A further loss cost 9.5 s of finished work on average, but one cost 3,129 s, which misses the other aim.
See [two holders](#both-holders-of-a-piece).

    python -m simulator.churn --quiet --nodes 1000 --workers 1 --items 156500 --item-s 92 --partial-mb 400 --model-mb 0.5 --gbit 10 --life 36000 --random 1 --limit-s 16000

That is one seed, and 45 minutes of one core. One worker stands for a node's 64, a replacement starts at once and has no model to fetch, and the code was that of `9db48c09` with thinner heartbeats.
Pieces pile up, from 7 a node after one hour to 18 after four, and 74 on one node.

## Both holders of a piece

We looked for the cause of the 3,129 s in a smaller job with the same gap between losses, 36 s, and printed who had held each lost item.

    python -m simulator.churn --quiet --nodes 60 --workers 1 --items 4700 --item-s 92 --partial-mb 400 --model-mb 0.5 --gbit 10 --life 2160 --random 1 --limit-s 16000

Three of its 197 losses cost over 150 s: 726, 185 and 2,081 s. Each time the piece's other holder had gone 1.6, 2.9 and 2.4 s earlier. In the first the driver had yet to suspect it, and in the others a new copy was under way.
So a piece has one holder for about 3 s after a loss: 2 s of silence, and then the copy. We did not repeat the large job, but that is the only cause that we saw.

| Option | Verdict |
|---|---|
| A third copy of long pieces | Not built. It takes half as much memory and traffic again, and a piece below the limit, or three losses, would still miss the aim. |
| Copy at the first missed heartbeat | Not built. It saves at most half of the 3 s, and false alarms would fill the links. |
| **Leave it, and say so in the manual** | The 3,129 s were one node's, or 0.02% of that job's work, and all nodes share the redo. |

## Giving up

A job raises `NoProgress` once all its nodes have been replaced five times, and two minutes have passed, without a new record of items held or of bytes received. A node that lasts stops the count.
The first version could still fail just after a lasting node had joined, which a seed found. So the verdict comes only at a further loss, and while no node is older than those that came and went.

Silence used to be waited out for ever, so a caller whose nodes had all been replaced hung. It now raises `NoNodesLeft` after three minutes. Nothing tells nodes without power from a partition, so a longer partition now ends a job.
A caller whose own machine has no route still waits.

## Handing over without the caller

The driver names four heirs for each node in advance. A leaving node whose driver has been silent for 3 s offers them its pieces, and an heir accepts only while its driver is silent too.
So no order and no offer are ever in force together. Two of three nodes left in 1.5 s each, and no item was mapped again.

A status vouches for its pieces with the workers' notes and fills, so those travel with an offer. A piece with a stand-in that the driver has not heard of is not offered, nor any while a file's output is unfinished.
A node that joined while the caller was away does not know the job, and cannot inherit.

## What the seeds found

- A last span that was shorter than a spare piece waited for ever for its sibling, which had become a piece.
- Seed 100002507: a node tried to merge within a piece that reached across a goal's new edge, and raised.
- The checker was wrong three times. It took a node on which every item raises for a sound one, and one that had failed for memory for one that could run the job. And it kept a stopped map's first span.

## A checkpoint is guarded from its first loss

Waiting for a second loss, and chunks of 4 MiB on a link that no broadcast had measured, took a simulated heavy job with a checkpoint from 142 to 172 s, with a loss every 10 s.
Seconds for that job, by the time between losses:

| | 10 s | 8 | 9 | 11 | 12 | 15 | Mean |
|---|---|---|---|---|---|---|---|
| Before | 172 | 125 | 141 | 142 | 112 | 98 | 132 |
| Chunks sized by the last round's rate too | 153 | 131 | 137 | 142 | 112 | 95 | 128 |
| And guarded from the first loss | 124 | 124 | 140 | 128 | 128 | 95 | 123 |

## Who gets lost items

Where nodes have a time limit, the oldest is the next to go, and among equal nodes it was the one that got lost items.
These are `python -m simulator.churn --nodes 4 --items 4 --shape even`, with a small model and result.

| Rule | Items of 30 s, lives of 100 s | 4 s and 9 s | 130 s and 20 s, and one node lasts |
|---|---|---|---|
| The oldest | 156 s | `NoProgress` | It ends |
| The youngest, from an item's second loss | 107 s | 12 s | No end: the node that lasts is the oldest |
| Also, ties go to a node that has lived twice as long as any that came and went | 107 s | 12 s | No end: a node without pieces always wins, so there is no tie |
| **From the third loss, only such nodes, a wave at a time** | 107 s | 12 s | 271 s |

A retry had the same fault, and goes by the same order. With a node going every 20 s and items of 30 s, a job with one crash takes 92 s, where it had not ended until the losses stopped.

## A time-out on a starved machine

`test_a_job_ends_on_nodes_that_live_shorter_than_it[by_early_delivery]` once timed out with 368 of 384 items mapped, which is all but one section. A livelock at the end was suspected, and not found.

| The test's job, on 3 nodes | Outcome |
|---|---|
| 297 simulated runs, with lives of 6 to 15 s | All right. Those that delivered early ended at most 10.8 s after their last such section. |
| 9 real runs, each on one shared core | Right, in 34 to 53 s |
| Beside 4 or 6 busy loops on its core | One was right in 74 s. The other timed out at 121 items. |
| 3 at once on one core, and 1 with lives of 8 s | Timed out with no node known, probably since new nodes started only after those that they were to join had gone |

A starved node spends most of its 15 s on starting. In the run that reached 121 items each was in the job for 5 to 7 s, and took about 2 s for its first item. The smallest section, 16 items, takes another 2 s and a round.
The last section is somewhat harder: in one run it was split between two nodes, and the older went with its half. That cost about 2 s, and has not been changed.
