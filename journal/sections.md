# Goals, and a checkpoint as sections of one job

## Problem

A job was three barriers in a row, with one root that went to the caller at the end. So finished work died with its node. Checkpoints got round that with
[stages](checkpoints.md), each a job of its own. Those took a second runner, offsets in the worker, an item -1, merge jobs, and a history and holds to carry state from one to the next.
They appeared in 35 files, the simulator ran none of it, and a run under faults found two promises broken. *Heavy* means 8 nodes of 2 workers, 960 items of 1 s, and an image that takes 3.3 s on a link.

| With stages | |
|---|---|
| A heavy job loses a node every 10 s | 32 of 960 items saved after 180 s |
| The caller is cut off | The nodes stop within seconds |
| A healthy heavy job | 84 s, and 69 s without a checkpoint |

## Three changes underneath

None changes what a plain job does.

- **"May map" is not "has all inputs"** (3e5ef598). One state meant both, so no job could have mapped while its model travelled.
- **One table of pieces and copies** (1ee3621f). Handing over and sending ahead each had their own transfers, retries and fields in `Orders`.
- **Goals** (ddd506c5). A job delivers a list of subtrees, one round at a time, since each fills the driver's link. 2,000 seeds passed, but real nodes showed two bugs that the
  simulator's twin of the collector hides. A gathered section was laid out as if it began at item 0. And the caller merged all sections itself, which gives other bits if `setup` has set, say, `decimal`'s precision.

## Cutting, and not adding

The first plan was to add each section as a goal when its turn came. But a section cannot be sized before its items have run, so it must be possible to shorten one.

| When a section proves too long | Verdict |
|---|---|
| Give it up, as stages did | It redoes 10 to 25 s of work and kills running items. |
| Take it out of the goals, and add shorter ones | Not built. Its finished pieces would lie in no goal, so nothing would hand them over. |
| **All items are in goals from the start, and a goal is cut in halves** | Built. The same step makes the first section, shortens a late one, and turns a running plain job into sections. |

Unstarted items come back by the offer that stealing uses, so no task is stopped. Only a node that was silent can make a piece across a new edge, and it is told to drop that.
This also replaced the dealer's own rule for slow nodes. In the simulator, 1,100 items of 1 ms followed by 500 of 1 s never have 30 s of work unsaved, and each is mapped once. Without the second cut the check of the promise fails.

## Sizing

Simulated heavy jobs, in seconds. Each row adds to the one above.

| | 960 items | 1,030 | 777, on 6 nodes | 960, log-normal times |
|---|---|---|---|---|
| No checkpoint | 68.9 | 73.2 | 76.1 | 77.0 |
| A sixteenth of the job, or three rounds' time | 75.3 | 81.4 | 80.2 | 117.7 |
| Eight rounds' time within 20 s, guessed from the link's rate until one has run; and a short tail is not last | 72.6 | 73.5 | 77.9 | 111.1 |
| A node asks for no reserve until it has finished an item | 68.8 | 70.8 | 72.8 | 81.4 |

We guessed wrong twice about the first row. Its rounds queued because the job opened eight sections of one item a core in its first moments: an item that had run for 10 ms was taken to cost that.
The second row's changes were made together. Their parts show in the last two rounds: of 1,030 items, the 6 at the end cost 3.8 s by themselves.

Sections can beat a plain job, since nodes that take spans as they run out end more evenly. With very uneven items they lose 6%: the last round has 14 pieces on 8 nodes, and nothing is sent ahead.

Only the shorter of the last two unbroken rounds counts as a round's time. Stages counted the repairs too, so losses made them longer, and longer ones met more losses.

## Merges that the caller may not do

| Option | Verdict |
|---|---|
| The caller applies any `op` | Other bits under `setup=`, as above |
| A merge as an item with a negative index | Not built. Costs, pages, timings and `on_error` all index by item. |
| A whole round whose pieces come from the driver | Not built. It would hold up every save while it waited for a core. |
| **One order beside the round** | Built. The node fetches the operands as it would pieces, and the table of attempts judges the merge like any other. The worker needs no code for it. |

## While the caller is away

| Option | Verdict |
|---|---|
| Deal a minute ahead | Not built. Errors in the nodes' pace would spread each section over many seconds, and the nodes would still stop after that minute. |
| Give out the end of the job as ordinary items that go last | Not built. No node would ever be idle, which the verdicts on sick nodes and the probes wait for. |
| **A share that a node maps only while its driver is silent** | Built. In a cut of 30 s, 4 nodes mapped 468 of a possible 480 items. |

That work lies all over the job, so it is saved only when the sections reach it. To save it at once would take an image from each node.

Shares are withdrawn before the dealer reaches them, and a pause that came before the next ones left the nodes idle. The next were given at the next look, up to a second later. They now follow the nodes' acknowledgement.
In the simulator, the seconds without shares fell from 7.5 to 0.45 in a job of 65 s, and from 15.8 to 1.15 in one of 1,800 s. The jobs took as long as before.
A gap of one round trip remains, and a job has no shares before its pace is known, or in its last section. To close the gap, shares would have to shrink and grow in two steps, which was not built.

A job that reads its shots still stopped, since a worker asked the driver after each task that had used a new file. Those uses now go with the task's result, and the node passes them on before its status.

## Saved values on disk

A value over 4 MB is dropped once it is saved, and read back, with its checksum, for each merge. The sum so far is made from the right, two operands at a time, so the caller holds three images and the one that is arriving, where it held
one for each doubling of the job. The price is reading every part for each save. The file stays open, so removing the folder costs nothing. If it is damaged, its items are mapped again.
A test of this found that `decode`'s inner functions form a cycle, which kept each value until the collector ran.

## Adding large sections in place

Without a checkpoint nobody needs a section's value after its merge. Four sections of Windows in a 400 MB image, in seconds of the merging thread's CPU, over three runs at a load of 55:

| Option | Verdict |
|---|---|
| Copy both operands and apply `op`, as for a checkpoint | 0.48 to 2.8 |
| Add only the boxes | Not built. The caller cannot tell a Window's zeros from others, and -0.0 + 0.0 is 0.0. Along the right edge the boxes make up the whole image anyway. |
| **The nodes' fused pass, written over an operand** | Built. 0.09 to 0.10 |

## Workers between calls

A checkpoint must see each file that `fn` reads, so each call had new workers, which imported Devito and built its operators again.

| Option | Verdict |
|---|---|
| Fork from a template that has run no user code | Not built. It would save the imports, but not what a library caches while `fn` runs. |
| **Keep a worker that has used no data file, for the next call with the same code** | Built. It gains nothing if `fn` reads or writes data files. |

## Results

The machine was shared, with a load of 25 to 75. Real nodes, in seconds:

| | No checkpoint | Sections | Stages |
|---|---|---|---|
| A healthy heavy job | 68.6, 68.5, 68.8 | 70.1, 70.2, 69.9 | 84 |
| Devito, 16 shots on 4 workers, the calls after the first | 2.4, 1.9, 2.3 | 2.0, 2.0, 1.9 | 4.1, 4.0, 4.7 |
| The same a minute earlier, under more load | 3.8, 3.8, 3.6 | 4.2, 4.1, 3.3 | |

A heavy job that loses a node every 10 s ended after 113 s, in one run. It went at most 17 s without a save, and at most 26 s of finished work was unsaved at any of the looks, which were 10 s apart.
Sections alone, before spare copies, took 225 s and had more than a minute's work unsaved.

## One model at a time

| How a submitted job waits for the one before | Verdict |
|---|---|
| Its nodes are given no source | Not built. They would reserve memory for it, and the checks of a broadcast's progress would need an exception. |
| **It stays in the caller's queue** | Built. Timeouts, cancelling and priorities work there already. It waits only while the other's bytes flow, and until one node has them all. |

`benchmarks.across_calls` took 0.49 floors a job (0.47 to 0.54), and 0.87 (0.81 to 0.91) with all models at once. That misses the aim of 0.35, which came from a run where all at once took 0.55.
Here 32 workers shared four cores at a load of 55, and the jobs had equal priorities where that run's were falling. We did not separate the two.

Seeds from 800,000,000 put submitted jobs through the real queue and the real rule. They also check that no job waits for over 0.55 s while the caller sends no model.
They leave out the limit on jobs at once. On real nodes, `tests/faults/test_waiting_jobs.py` kills or pauses a node while a job waits.
