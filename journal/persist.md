# persist: values that stay on the nodes

## The problem

Least-squares migration models a record for each shot, and the next call migrates it. Ten iterations on 64 shots of 7.7 MB, on four nodes at 1 Gbit/s,
took 117 s and moved 10.4 GB through the caller. Dask took 31 s and moved 18 MB. Files that items update in place gave an image that was 15% off when a node died, since an item may run twice.
The timings against those are in `persist-figures.md`.

## The design

Only the last row's alternatives were measured. The others lost by argument.

| Question | Choice | Not taken, and why |
|---|---|---|
| Where is a value kept? | In a store beside the jobs. The job is a plain one, whose items give digests. | As the pieces of goals whose destination is the nodes, as first planned. Pieces end with their job, are cut to subtrees, and spares and handover merge them. Nearly every user of the table of pieces would have needed an exception. |
| Which attempt counts? | A parcel is named by its values' digests, and the tree says which digests counted | Fencing attempts. With names, a stray attempt's parcel is just one that nobody asks for. |
| How does a call get them? | As its pages, which it already waits for without a core | A worker that asks in mid-task. All cores could then wait for a repair that needs one. |
| What happens to a running call at a loss? | It goes on, and a second job repairs beside it | Cancel, repair and run it again. That loses finished work, never ends under churn, and `imap` cannot take values back. |
| What is kept for a repair? | The bytes that were sent: blocks, pages and answers, in one unnamed file | The snapshot of `submit`. It refers to every global of the program, so twenty links would keep twenty models. |
| In what order? | One repair at a time, the oldest ancestor first. One that loses its own inputs is cancelled. | Each repair asking for the next. Twenty jobs would pin twenty models at once. |
| How is a write found? | Copy-on-write, and a look at the page table after the task. Other objects are marked before and after. | Read-only arrays, which Cython's typed views and `ctypes.from_buffer` refuse. |
| What is the digest of? | A pickle that does not tell equal strings apart, in which sets, arrays and classes stand as their own digests | The stored bytes, which depend on addresses. Or the digest of `verify=`, which takes a list for a tuple and fills in a Window. |
| When is there a second copy? | After 8 links, or 3 that took 8 times as long as the copy | Never, or always: see below |

## When a second copy pays

Simulated: four nodes of one worker at 1 Gbit/s, 16 values, a model of 4 MB, and chains of 17 to 20 links in which each releases the last.
One node is then killed, and a sum reads the last link. Times are the means of the four lengths. The simulator charges copies for the link, and not for processor time.

| Item, value | Copies | Seconds a link | Links mapped again | The last call, s | MB moved in 20 links |
|---|---|---|---|---|---|
| 0.4 s, 8 MB | never | 1.65 | 17 to 20 | 16.9 | 48 |
| | the rule | 1.67 | 0 to 2 | 3.4 | 880 |
| | always | 1.72 | 0 | 2.4 | 2,632 |
| 0.02 s, 8 MB | never | 0.13 | 17 to 20 | 1.1 | 0 |
| | the rule | 0.16 | 1 to 4 | 0.4 | 344 |
| | always | 0.20 | 0 to 3 | 0.3 | 840 |
| 0.1 s, 64 MB | never | 0.45 | 17 to 20 | 5.1 | 64 |
| | the rule | 0.50 | 0 to 3 | 1.5 | 2,752 |
| | always | 0.53 | 0 to 8 | 2.0 | 3,776 |

So with items that cost far more than their bytes, the rule takes 1% and saves 13 s at a loss. With cheap items it takes 11 to 23%, and one loss in 20 links about repays that: there it buys only the bound.
"Always" begins no copy while the last is under way, which is why it can still leave links to map.
On loopback the measured link rate made copies look free, though they take processor time and fresh pages from the maps. So the rule counts on 250 MB/s at most.

## What a record costs

Processor time for a call that reads one number from each of 64 records of 7.7 MB, in ms a record, on four cores at a load average of 70 to 120. Each row adds to the last, and is one run of ten calls.

| | Caller | Nodes | Workers |
|---|---|---|---|
| At first | 1.60 | 3.37 | 3.69 |
| Writes are found by the page table, and not by comparing with a second mapping | 1.37 | 2.75 | 2.28 |
| A node that has a page's parcels does not ask the driver | 0.27 | 1.06 | 1.34 |
| A task may span several pages | 0.32 | 0.94 | 0.84 |

Placing a parcel on the node's loop, and not in a thread, took the nodes' share of a `persist` from 3.0 to 1.7 to 2.1 ms. In the worker, storing such a record takes 1.7 ms for its digest, 0.6 for the copy,
1.3 for the node's answer, and 5 to 20 if its pages are new. Having `fn` make the array in its place, as sums do, was not tried.

## What went wrong

- Most records got new pages. The guess was that the node trims its pool during a job, and a larger allowance changed nothing. In fact a cycle through the call kept each dropped handle until the next full collection.
- The simulator hung in 4 of its first 200 seeds. A repair's page asked for all its items' values, but only those of the lost items had been made again.
- It found a copy that went on after its node had forgotten the caller. Had that caller come back, the parcel would have named a place in files that its new workers do not have.
- Reading a cached property counted as a write.
- The digest first had no memo at all, and read a shared table once for each of 2,000 references to it: 5 s a value.

## Not done

A recipe is kept for as long as any descendant lives, so the caller's disk grows with the chain. Second copies take no account of racks.
A move is priced by the link rate of an earlier broadcast, or 1 Gbit/s, and as if the thief had no copy yet.

## When a chain's values are copied

A long chain of `persist` calls would be slow to repair. So values get a second copy on another node, in the background, once their repair would take 8 calls, or 3 calls that took 8 times as long as the copy will.
Repairs start from there, so those two copies stay after `release()` until a later link has its own. A repair's values are copied by the same rule, so it keeps its progress through further losses, unless both copies go at once. On a single node nothing is copied.

`imap` moves persisted values if a node maps more slowly than it sends.
