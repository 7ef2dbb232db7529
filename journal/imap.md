# imap: values in order, in bounded memory

## The problem

A study of seismic workflows modelled 192 records of 7.7 MB on four nodes at 1 Gbit/s, and wrote them to SEG-Y in the
caller. Gathering one list took 28 s, gave the first record after 19 s and held 1.8 GB. Dask, with 16 futures in flight, took 20 s,
0.2 s and 159 MB. The link needs 12.6 s. Writing from `fn` is no cure, since an item may run twice.

## The design

| Question | Choice | Not taken, and why |
|---|---|---|
| One job or many? | One, with a goal for each run of items | A job for each item or batch copies its inputs again, after the loop may have changed them, and forgets which nodes are sick. A `submit` for each record measured 25.4 s and 410 MB. |
| What is a run's value? | A list, under `operator.add` | A new kind of partial. Lists are joined without a copy already, and every check covers them. |
| Where do values wait? | On nodes, and 48 MiB in the caller | One window for both. It would be too small for the cores or too large for the caller. |
| How does an error keep its place? | The node reports a final failure, and the driver drops the goals from there on | Catching it in the worker as a value. That misses crashes, retries and refusals, and skips the check of what the failed item changed. |
| A failure at no item, such as a value with no pickle | It is blamed on the task's last item, and the node maps the others again in halves | Blaming the first loses earlier values. Only halving could lose a refusal that no half repeats. |
| When is the error raised? | The coordinator holds it until the loop is there | Queueing it behind the values in the caller. That would need two kinds of error there, since a cache that differs must stop values that have already come. |
| Another kind of node takes over | The job goes on | Starting again, as a sum does. Yielded values cannot be taken back, and none is merged with another. |

Only the first row's alternative was measured. The others lost by argument.

A loop may wait for any other call, so these jobs pass the driver's queues, `last_report` has one only once it has ended,
and a cluster's `with` block cancels them. Nodes already moved an idle job to disk for one that waits.

## The first figures

`python -m benchmarks.imap`, on four cores of a 32-core machine whose load average was 29 to 139. No quiet machine was tried.

| | Aim | Three runs at a load near 30 | Two as it rose | Met |
|---|---|---|---|---|
| All records | 13.9 s | 13.75, 13.88, 14.03 | 16.35, 17.87 | At the edge, and not under load |
| The first | 0.3 s | 0.20, 0.22, 0.30 | 0.42, 0.60 | Yes, but not under load |
| The caller's peak | 200 MB | 118 (one run) | 125, 129 | Yes |

A job had one round at a time, so the link rested between two: the 1.3 s over the link are 13 ms for each of about 100 rounds.
Runs of 32 MiB should have halved that. In turn with 16 MiB they took 14.4, 16.0 and 16.2 s against 13.8, 17.9 and 16.4, and 35 MB more.
No gain showed through the noise, so runs stay at 16 MiB.

A million tiny values take 1.22 s on four workers, against 0.94 s for one list by `map_reduce`, and 0.17 s for `Pool.imap` in chunks of 10,000.
So most of the gap is the cost of gathering lists, which a worker makes private and merges item by item. Numbers have a loop by blocks in `_ops/fold`, and lists have none.

## Large values on local nodes

400 arrays of 8 MB took 4.7 s on two local nodes of 8 workers, against 0.26 s for `map_reduce`. 16 numbers took 71 ms against 24.

**The roofline.** On one core, 8 MiB take 0.54 ms to copy, 0.58 to `pread` from shared memory of huge pages (1.8 from small ones, and 0.75 by `mmap` into new pages), and 0.52 to encrypt.
The loop's own sum takes about 0.5 ms, and cannot be shared out. So a local node allows 0.2 s if other cores copy, and 0.45 s if one does all. A remote one is bound by its link long before the cipher's 16 GB/s.

**The profile.** No step dominated. On busy cores a value took 10 ms of the caller's processor time, 7.6 of the node's and 4.3 of the worker's. It was encrypted, sent, received, decrypted into new pages and copied again.
Each run of two values had a round of its own, with orders, a status and new threads, and the next began only after that. 16 numbers were 16 rounds.

`python -m benchmarks.imap_sizes`, which is now part of `benchmarks.calls`, at two commits in turn, three times each on a 32-core machine, in ms. The host kept the first's cores waiting for 5 to 53 s a run, and the second's for 1 to 9.

| Case | 05ff9fd5 | e80f0cc9 |
|---|---|---|
| 16 numbers | 84 (81 to 89) | 65 (63 to 73) |
| A million numbers | 1,049 (941 to 1,162) | 693 (674 to 778) |
| 10,000 of 80 kB | 2,830 (2,811 to 4,725) | 1,654 (1,496 to 1,869) |
| 400 of 8 MB | 6,363 (6,263 to 7,340) | 1,672 (1,437 to 1,769) |

That is still four to eight times the roofline. The caller's threads take about three times as long as their processor time on busy cores, and the guess is that they wait for the GIL.
Reused memory, the held GIL and values in statuses came later, and were not timed there. Nor were remote nodes, or values of 1 and 100 MB.

These are processor seconds of the caller + the nodes + the workers, as the means of three calls on two nodes of two workers. They had three cores of a machine at a load of 40 to 120,
where wall times varied twofold and these by about a fifth. Each row is one change: against the code just before it or, with a star, against the final code without it.

| Change | Case | Without | With |
|---|---|---|---|
| Runs are pulled without rounds, several at a time | 400 of 8 MB | 4.0 + 3.1 + 1.7 | 3.7 + 2.7 + 1.5 |
| | 16 numbers, ms | 70 + 59 + 36 | 39 + 34 + 22 |
| The caller reads a local node's memory | 400 of 8 MB | 3.7 + 2.7 + 1.5 | 2.9 + 1.1 + 1.7 |
| | 10,000 of 80 kB | 1.6 + 1.1 + 0.9 | 1.1 + 0.6 + 0.7 |
| Large arrays are not copied out of their run | 400 of 8 MB | 2.9 + 1.1 + 1.7 | 2.5 + 1.2 + 1.8 |
| Tasks take 20 ms, or their whole run | 400 of 8 MB, workers only | 1.8 | 1.3 |
| Waiting values do not count against a job's peak * | 400 of 8 MB | 1.9 + 2.6 + 1.3 | 1.6 + 0.8 + 1.5 |
| The memory of finished runs is used again | 400 of 8 MB | 2.8 + 0.9 + 1.2 | 1.6 + 0.8 + 1.2 |
| | The same * | 1.9 + 0.8 + 1.3 | 1.6 + 0.8 + 1.5 |
| Small arrays are copied with the GIL held | 10,000 of 80 kB | 1.3 + 0.7 + 0.6 | 1.1 + 0.6 + 0.7 |
| Values up to 512 bytes come in statuses | 16 numbers, ms | 40 + 38 + 24 | 28 + 27 + 21 |
| Nodes join small lists, and no worker merges them (ebc26cf1) * | A million numbers | 0.6 + 0.4 + 2.1 | 0.5 + 0.3 + 2.4 |

The last gained nothing, and was taken out. Taking the longer tasks out of the final code showed no change for 8 MB, and 0.9 s of the workers against 0.6 to 0.8 for 80 kB. So their gain is within the noise, as is that of holding the GIL.

| Question | Choice | Not taken, and why |
|---|---|---|
| How do several runs travel at once? | Pulls that judge nobody. One that breaks or takes 2 s is dropped, and rounds take over for 10 s, then 20, up to 160. | Several rounds at once. The search for slow links, the judging of nodes and each node's orders all assume one. |
| How many at once? | One at first, and one more for each that ends in 0.5 s | All that fit in 48 MiB. On a slow link they would all be overdue, and delay the first value. |
| One copy or none? | One, by `pread` of the node's file, which the node then confirms | Yielding the node's pages. A node that gives up on a paused caller frees them, and a kept value would turn to zeros. |
| How is a local node known? | The connection is on loopback, and `/proc` shows the file's random name | The boot id, which clones of a virtual machine share. Or any node whose file opens, which would pass by the test bed's throttled links. |

Those alternatives lost by argument.

## What went wrong

- Once the map outran the loop, values went through the disk. A node may hold 256 MiB of them, which was also the job's whole peak.
- The simulator found that runs which had come from beyond a failed item no longer counted against the caller's bound.
- It found three hangs behind a link that crawls. The search for slow links compared the flows of one round, and a run's
  round often has one flow. It now also remembers each node's last flow, and counts the later runs that the node holds.
  A link that is slow, but ends a run before the search has looked twice, is still not found.
- An error can be raised long after the outage that justified it. The simulator now judges it when the job's end is set.
- The benchmark first gave 245 and 288 MB for the caller. `getrusage` had inherited its parent's peak.
- When tiny values turn large, a run that was sized for the tiny ones is cut, and what was one piece is mapped again:
  304 of 4,400 items in one trial. That was preferred to a caller without a bound.
