# Workers' questions to the caller

## Problem

On 300 nodes of 16 workers, a checkpoint, live values, a cached function or a library outside `site-packages` kept a healthy job from finishing.
Each question that differed from its node's earlier ones cost the caller a dialled connection and two threads. It had up to 2,759 threads, and its loop stalled for tens of seconds.

## What was changed

The first eight rows were measured alone on one loaded machine, with 12 nodes of 32 workers unless they say otherwise. Figures are the caller's peak threads and processor time. A plain call has 9 and 0.4 s.

| Change | Before | After |
|---|---|---|
| A node sends its questions in batches, at most two at a time | Checkpoint 341, 2.6 s; live 177, 2.5 s; cached 165, 2.4 s | 25, 0.7 s; 27, 0.8 s; 26, 0.6 s |
| The caller digests its libraries once a call (48 nodes) | 5.7 s | 0.4 s |
| A worker tells a checkpoint of its modules without its span | 341, 2.6 s | 23, 0.6 s |
| Four batches are answered at once, and the rest dropped at the end (48 nodes) | `timeout=` passed by 10.6 s, with batches | By 0.9 s |
| One thread says `Later` for all connections | Live 177, 2.5 s | 155, 1.6 s |
| A node's workers share the call's age | | No gain beyond batches |
| Two `Locate`s in flight from a node (20 nodes) | 248 | 137 |
| A version of a file is digested once (32 nodes) | 1.5 s | 0.4 s |
| A node's runs of a set-up that begin together count as one, and a later call that changed no file is told once a node | Up to 17 questions a worker | 3 or 4 a node, for each distinct call that is some worker's first |
| A first build of a live value asks only about files that are new on its node | One question a task | 3 to 5 a node |
| Workers that miss a mapped file within a second share the question, for which the caller asks all nodes | One a worker | One a node and second |

Two more patches were left out. To let waiting `Locate`s share one decision gained nothing (218 threads, 4.0 s). To judge a silent node against those that a lagging caller still hears cut 53 s to 6.4 alone, but only to 13 to 25 with the rest, and it may count sound nodes as lost.

## Set-ups: options

The caller has to know which runs of a set-up began before any returned, since [only those may overwrite](repeated-set-ups.md).

| Option | Result |
|---|---|
| Ask only at a run's first write | Not built. The thread is then stopped in the tracer, which has no way to its node. A slow first run would also become a repeat, and be refused. |
| Let a node answer for a second at a time, and tell the caller later | Not built. A run that only looks for a file would be told of late, and another could overwrite meanwhile. |
| Announce only a node's first run | Not built. Workers that fill one file alike would be refused whenever one was ahead of that run. |
| **Groups.** Runs of one call share a question until one of them ends, or a second has passed. The last to end says so. | Built, in `_engine/core/groups`. The node only counts members. A run that joins is like one that began up to a second earlier. |

## On separate machines

The question: with these changes, do a cached function, live values and a checkpoint take at most twice a plain call on 300 nodes? Only so many nodes fill the caller's loop.

`benchmarks.every_call` ran on 150 virtual machines of two cores, each with two nodes of 16 workers, and a caller of four cores. Links were uncapped tunnels, and machines differ in speed by up to twice. All answers were right.
The first two columns come from other such machines. Each figure is one run.

| Call | 9f12bb3f | With the first eight changes | With all |
|---|---|---|---|
| Plain | 14 to 20 s | 23 s | 19.8 s cold; 13.8; 12.2 |
| A cached function with 50 entries | 44% after 31 s | 56% after 41 s | 23.1 s; 16.7 |
| Live values and two sums, a third of the items each | 16% after 100 s | 71% after 48 s | 40.8 s; 35.6 |
| Three plain `persist` calls and two sums, likewise | 34 s | | 24.2 s |
| `checkpoint=`, four times the items | Under 8% after 45 s | 65 s | 53.9 s |
| `fn` reads a file by a relative path | 58% after 46 s | 24 s | 17.4 s |
| `fn` runs a program | 23 s; 31 | | 17.7 s |

The caller used 0.44 to 0.73 of a core. All now finish, but the live values' first job took about 21 s for 2.8 s of building. [Later work](kinds-of-call.md) has what came of that.

## Left

- A worker's first cached call is a question of its own if its arguments are. So is each run that changes a file, and it polls while it waits.
- A task that builds a live value again asks for the first build's files, if there were any. The caller then scans all spans.
- `TurnToRead`, `WroteBack`, `Changed`, `Wrote` and a second `Find` still come for each update or task. Each tells of another file or item.
- A worker whose checks or cached functions have taken 10 ms tells the report so. That goes with its node's status, and took 1% of the caller's profile.
- A slow answer delays the rest of its batch. A file's digest therefore has a connection of its own.
