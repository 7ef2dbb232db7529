# Forty users on one cluster

## Problem

Every job went to every node, so a node's load grew with the number of users. With 40 main jobs, a simulated node of 32 cores and 128 GB
was 9% busy: models took 76 GB, and every shot forked a new worker. On a real node at a twentieth of the bytes, twenty jobs whose shots
take 40 s in all finished one job in 80 s. With 40 callers on 16 real nodes, a call of 0.5 s took 46, and overloaded nodes were taken for cut links.

## Which nodes take a job

Every node hears of every job, so no master is needed. A driver tells each node its *place* in an order that is rotated by a hash of the user.
With n users a node admits places below 2/n, and others only while it has fewer than two busy users.

A prototype of 29 lines did this by job. With 40 callers on 24 simulated nodes, one seed, and an ideal of 40 s:

| | Most jobs on a node | Copies of the model a call | Partials a call | Median call | Last call |
|---|---|---|---|---|---|
| Every node | 40 | 24 | 39 | 49 s | 49 s |
| The prototype | 12 | 10 | 11 | 39 s | 53 s |
| By user, with moves priced in seconds | 13 | 12.5 | 24 | 34 s | 47 s |

Another prototype let drivers choose the least loaded nodes. When callers start together their views are stale, and the fullest node again had 40 jobs.

A user counts as busy on a node only while it has work there. The prototype counted admitted jobs, so two that were waiting for their
last items kept a node idle. A node with one or two users admits on the first message, so a lone job pays no round trip.

## Crowded nodes

Hashes are uneven. With 40 callers on 16 real nodes of 8 workers, some nodes had two users and some nine. A short call has only one or two nodes, so
the slowest 1% took 3.3 and 5.4 times what an equal share would give, in two runs. The same load in the simulator, as multiples of an equal share, over three seeds:

| Option | Slowest 1% | Worst call but a user's first | Partials a call |
|---|---|---|---|
| Places below 2/n | 3.9 to 5.9 | 3.8 to 4.8 | 3.0 to 4.1 |
| Below 4/n | 4.2 to 5.6 | 4.0 to 4.2 | 6.3 to 6.7 |
| 2/n, and a user's mean cores of the last 5 s count as held | 2.9 to 3.8 | 1.9 to 2.1 | 3.4 to 3.8 |
| The same, counted three times | 2.6 to 3.3 | 1.6 to 2.4 | 3.4 to 3.7 |
| The same with 4/n | 2.8 to 3.1 | 1.5 to 1.9 | 5.5 to 5.8 |
| 2/n, three times, but at most one mean core, and only with over two users (two seeds). Chosen. | 2.6 to 3.3 | 2.0 to 2.2 | 3.4 to 3.5 |

We expected more nodes to help, and they did not: neighbouring nodes have the same crowd. What helps is a head start for whoever has just come, which long jobs repay in the pauses between short calls.
Without the cap, a newcomer would take every core of a wave of long items. The uncapped variants are in the commit "Try more nodes for each user, and credit for users who have lately had few cores".

Letting a node with less than the mean weight take further users gave 3.9 on real nodes, so it was dropped. Ranks in place of hashes would be even, but every caller that connects would move all others off their warm workers; that was not built.

On 16 real nodes of 8 workers at 400 Mbit/s, on a quiet 32-core machine, one run each:

| Load | Workers busy | Slowest 1% over an equal share | Shots run twice | False notes | A node's threads; connections |
|---|---|---|---|---|---|
| 40 callers, before | 79% | 31 | 585 | over 1,000 | 762; 1,599 |
| 40 callers, 30 s | 97.8% | 3.7 (3.2 in a run on a busy machine) | 0 | 0 | 23; 87 |
| 80 callers, 20 s | 98.2% | 2.1 | 0 | 0 | 22; 132 |
| 40, with a kill, a pause, a cut and a restart | 91.9% | 3.5; in seconds, 64.3 for 59.3 | 700 | | 25; 94 |

So the head start gained less than in the simulator, and the aim of 2.5 is missed. In the run that we examined, the ten slowest short calls were all first calls: 40 callers start in the same instant,
each node fetches up to nine new models at once, and nobody has a head start. Those took 3.1 to 4.9 s, and the median 1.7. The faults strike four neighbouring nodes in turn, which is the order in which a user's places move, so one short call met three of them and took 13 s.

## The head start goes to the most urgent call

A trace of the slowest calls showed four first calls of 16 items, each on one node with six to nine users. Their first shot began after 1.0 to 1.5 s, when the models had come, and they then had under two cores.
A newcomer's head start cannot help where all are newcomers. So three quarters of the cores now go first to one short call, whose user has lately had less than an equal share of the *cluster*.
The same load in the simulator, four seeds, as multiples of an equal share:

| Option | Slowest 1% | Worst of 16 items | Worst of 256 items |
|---|---|---|---|
| No head start | 4.8 to 6.3 | 6.4 | 2.4 |
| For newcomers (calls cut off after 18 s) | 2.7 to 3.2 | 3.5 | |
| For the smallest call, if the node alone could do it in 5 s | 2.4 to 2.9 | 2.8 | 3.0 |
| The same with half of the cores | 2.3 to 2.9 | 2.9 | 3.0 |
| The same with places below 4/n | 2.1 to 2.6 | 2.4 | 2.7 |
| Calls of up to 20 s, the least work first | 2.1 to 2.5 | 2.6 | 1.9 |
| Those, by when an equal share would end them | 2.4 to 2.8 | 3.3 | 2.2 |
| **Those, by when they will have taken twice that** | 2.0 to 2.5 | 2.6 | 2.2 |
| The same with places below 3/n: 30% more partials | 1.8 to 2.3 | 2.5 | 1.8 |

On 16 real nodes, with 20 s of calls on a busy machine and one run each, the slowest 1% took 2.8 before, 2.2 with the smallest call first, and 2.3 with the chosen rule.
The worst call of 256 items took 1.3, 2.3 and 1.5. Workers were 97% busy in all three. With 80 callers they were 96.5% busy, and the last call ended 6.6 s after the load did.

- Our first trials stopped 18 s after the last call began, and left out unfinished calls. That hid what the short calls took from the middling ones.
- With a limit of one share of the *node*, the slowest 1% took 2.6 to 3.2. A crowded node's share is what is too small.
- With no limit on a call's length, four long jobs took turns at the head start, and got 2.5 to 4.6 cores each of 16.
- Where memory allowed one task at a time, the job with the head start never got ahead, and so took every turn: a tiny job waited up to 22 s beside two large ones.
  Now there is no head start while a core is idle for want of memory. Giving each user a first core before it also worked, but would undo it on nodes with more users than cores.
- What is left is the wait for the model in first calls. Fetching models in turn was not built: two callers on slow links would keep everyone else from a node.

## How many jobs fit

A job used to be promised its inputs and one step. That is what it needs to finish, and not what it needs to run at full speed.

| Rule | Why |
|---|---|
| Once the cores have enough work, a further job must fit with all running shots and every job's waiting partials | More jobs then add no throughput. While cores are idle the old test stands, or a hundred one-item jobs would run a few at a time. |
| Until a job has made a partial, it is assumed to need twice its inputs | Callers that start together are all admitted before any size is known. The main job's waiting partials are about one model. |
| That test counts only if two earlier jobs run | Our first version let a stream of later small jobs keep a 45 GB model out of a 100 GB node for ever. |
| Jobs that need under 1/32 of the memory together always get in | Two large jobs that turned out not to fit together had blocked a job of a few MB for their whole run. |

With these the simulated node runs at most 19 of the 40 main jobs at once. With 512 uneven shots each it is 96.6% busy from the first submit to the last result,
and 16 partials go to disk. What is lost is two waits of 30 s, in which 19 models share the link and none has arrived. Fetching them in turn would mend that, and was not built.
With 12 nodes and jobs of only 4 s of the cluster each, the nodes are 97% busy in the middle, and 78% over all: the last jobs spread late, since each further node needs 2 GB first.

The cache was a quarter of the memory, so two users with tables of 15% each sent them again at every turn. A quarter for each connected caller [did not last](bugs/cache_grows_with_callers.md), and the rest now goes to disk.
All free memory would be simpler, but an inversion on a laptop would then fill the machine with old models.

## Who gets a core

| Rule | What it mends |
|---|---|
| Cores go to users, each weighted by one over their number of nodes, and then to their jobs | Sixteen submits took sixteen shares. A job that began alone keeps every node, but only one core or so on each. |
| A job that cannot start stops the others only if it was first in line | A job with whole-node threads let a one-thread job start one item for each of its own, and half the node was idle. Now they take turns by full waves. |
| A user's idle workers keep their cores for 2% of the other job's item | An inversion lost all its cores to 20 s shots in each pause of 50 ms, and ran 7 times slower. |
| A worker that waits for a silent caller's answer is ended if another job has items | One Ctrl-Z held the cores of a shared cluster. |

## A caller whose connection is reset

A node took a reset for the caller's death after 2 s, so four seconds of a firewall's resets threw away everything mapped. Keeping the partials for a day, as
for silence, would fill disks with the work of every killed script. The job now stops mapping after 2 s, and is kept for as long as it had run:
the wait is never worth more than the work that it could save.

## Further rules of the schedule

- Among three callers or more, a short call goes first while its caller has had less than its share.
- A job adds quieter nodes if its own are crowded.
- While a node empties for items with many threads, only short items start there.
- A small job usually gets in at once. A job that has had nothing to run on a node for 5 s makes room there, by moving its inputs to disk.
- Jobs from `submit` with large inputs send them in turn, so that one job maps while the next one's travel. A job of higher priority, or with much smaller inputs, does not wait for that.
