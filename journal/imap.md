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

## Figures

`python -m benchmarks.imap`, on four cores of a 32-core machine whose load average was 29 to 139. No quiet machine was tried.

| | Aim | Three runs at a load near 30 | Two as it rose | Met |
|---|---|---|---|---|
| All records | 13.9 s | 13.75, 13.88, 14.03 | 16.35, 17.87 | At the edge, and not under load |
| The first | 0.3 s | 0.20, 0.22, 0.30 | 0.42, 0.60 | Yes, but not under load |
| The caller's peak | 200 MB | 118 (one run) | 125, 129 | Yes |

A job has one round at a time, so the link rests between two: the 1.3 s over the link are 13 ms for each of about 100 rounds.
Runs of 32 MiB should have halved that. In turn with 16 MiB they took 14.4, 16.0 and 16.2 s against 13.8, 17.9 and 16.4, and 35 MB more.
No gain showed through the noise, so runs stay at 16 MiB. Planning the next round while one runs was not tried.

A million tiny values take 1.22 s on four workers, against 0.94 s for one list by `map_reduce`, and 0.17 s for `Pool.imap` in chunks of 10,000.
So most of the gap is the cost of gathering lists, which a worker makes private and merges item by item. Numbers have a loop by blocks in `_ops/fold`, and lists have none.

## What went wrong

- The simulator found that runs which had come from beyond a failed item no longer counted against the caller's bound.
- It found three hangs behind a link that crawls. The search for slow links compared the flows of one round, and a run's
  round often has one flow. It now also remembers each node's last flow, and counts the later runs that the node holds.
  A link that is slow, but ends a run before the search has looked twice, is still not found.
- An error can be raised long after the outage that justified it. The simulator now judges it when the job's end is set.
- The benchmark first gave 245 and 288 MB for the caller. `getrusage` had inherited its parent's peak.
- When tiny values turn large, a run that was sized for the tiny ones is cut, and what was one piece is mapped again:
  304 of 4,400 items in one trial. That was preferred to a caller without a bound.
