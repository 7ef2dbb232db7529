# Many jobs at once

Of 500 small jobs submitted together to two nodes of four workers, 498 timed out after 45 s. One after another they took
13 s. Each job had 64 items that cost nothing. All figures are single runs on a 32-core machine that was busy with other
work, so they are given as ratios to the same jobs run in turn just before.

## Where the time went

Each event on a node makes it look at every job, so a job's cost grows with the number of others. Admission was worse:
every job is promised 16 MB, so about 230 fitted, and each of the rest was weighed against each of those at every event.
Each job also has a timer in the driver, a heartbeat from each node, and threads and connections to fetch its code. With
hundreds fetching at once, handshakes timed out, and reports said that healthy nodes could not reach each other.

| Option, each on top of admission in one pass | 1 caller | 8 callers | 20 to 40 callers |
|---|---|---|---|
| Nothing else | 3.1 | | |
| A caller has 64 jobs on the nodes at once | 1.1 | | |
| 16 at once | 0.8 | 1.5 | 2.9 (20) |
| 16, and a node looks only at jobs that had an event | | | 1.5 (20), 2.7 (40); false verdicts on links |
| 16, and a node announces its vacancies | | 1.6; false verdicts | Still 480 jobs on a node (30) |
| 16, and a node tells each caller how many jobs it may have | 0.8 | 1.4 | 1.7 (30); no false verdict |

We kept the last. Looking only at stirred jobs left the threads and connections as they were, and every new kind of event
would have had to remember to stir its job. A count of vacancies failed because all callers took up the same ones, and
again with each heartbeat that repeated it. A caller's own total can be repeated safely, like the rest of `Status`.

A limit in the node's admission was not tried. A few callers' long jobs would lock everyone else out, and the jobs that
waited would still cost heartbeats.

With the last option, 2,000 jobs take 0.8 from one thread and 1.0 from 16, and 500 blocking calls in 500 threads take 0.8.

The price is that a submitted job can wait for one of its caller's earlier jobs to end, where it used to wait for one item.
Blocking calls and audits have a lane of their own, so they never wait behind submitted jobs.

## A storm of handshakes

Three new callers that each submitted 100 jobs, to four nodes sharing four cores, got up to 160 notes that a node could not reach others. Every job dialled its sources at once, and the handshakes
timed out together. A longer patience would slow the repair of real cuts. So a pool makes four dials to a peer at a time, and those who wait take any connection that is freed. Their patience runs from
the last dial that succeeded. Four such floods had no note, where all of four had some before.

## One copy for many submits

Each `submit` copied the model. Its address cannot tell whether it has changed since the last, but the blocks are hashed anyway.
So copies are kept by digest for as long as any job holds them, and an edit costs only the blocks that it touches.
Fifty submits on a 200 MB model now grow the caller by 0.9 models.

| Memory for the copies | Held after the jobs | `submit` of a new 1 GB model |
|---|---|---|
| One array a buffer, as before | | 0.13 to 0.25 s, when warm |
| numpy's, for each block | All of it: malloc keeps pieces of that size | |
| A mapping for each block | None | 0.5 to 0.8 s |
| The same with huge pages | None | 0.17 to 0.29 s, once 0.77 |

What is pickled is still pickled for each job. Thirty submits grew the caller by 2.4 times a model of 10,000 small arrays,
and by 3.9 times the pickle of a list of floats.

## A tiny disk

A job with 100 MB partials finished on a 3 GB node with 2 workers, and failed with 16 if `$TMPDIR` held 20 MB. The first 16
tasks begin before any result's size is known, and the results that found no room went straight to disk.

Such a result now waits while other tasks store theirs and give back their memory, and no task starts on memory that running
ones turn out to need. The wait ends after 2 s, because those tasks may be long, or at once if nothing else can free any.
With 16 workers, 24 MB partials and a 5 MB disk, 24 jobs of 64 items all finished on nodes of 450 MB to 1 GB, with known and
unknown ops, slow items and temporaries. Up to 36 items ran again, where the workers alone outgrew the node.
Starting one task first to learn the size was not tried, since it would add an item's time to every job.
