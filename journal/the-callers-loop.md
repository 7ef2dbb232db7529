# The caller's loop on 1,000 nodes

## The problem

[On 1,000 nodes](where-the-time-goes.md#1000-nodes-under-evictions) the caller took a whole core and stalled for up to 1.9 s. On quicker machines, at dd314aff, it took 0.62 cores and stalled for 0.7 to 0.9 s. The aims were 0.5 and 0.3.
No line stood out in a profile, and [fake nodes](the-drivers-load.md) gave 0.28 cores and 0.14 s for one like it.

`python -m benchmarks.callers_load 1000 200000 --evict-s 16` runs a real caller, with real connections to nodes that only keep time. At dd314aff it gave 0.58 to 0.63 cores and 0.5 to 1.0 s, as the real machines did.
It moves no inputs and ends as the round begins. Its machine had a load of 40 to 300 on 32 cores, so versions ran side by side.

| The loop's 16.7 s in a call of 29.7, at dd314aff | Seconds | Longest turn, ms |
|---|---|---|
| Hearing 42,000 statuses and 20,000 beats, and waiting for them | 6.8 | |
| **The garbage collector** | **3.9** | 521 |
| Searches for items to move | 1.9 | 117 |
| Other decisions, and 11,000 orders | 3.1 | 324, to plan and send the round |
| Pings | 1.0 | 42 |

The collector was what fake nodes had hidden, since they turn it off. A profile hides it too: it is charged to whichever line allocates, which is why no line stood out.
A status is about 80 objects. It outlives several young collections and so counts as old, and every 50,000 of those set off a full collection: seven in a call.
A status cost about 190 us in all, and a beat 30.

## What we do, and what each gains

Each row leaves one change out. The pairs are a first call and a second, which knows the shots' costs. The first row has three runs and the second six, and the others one each.

| | Processor, s | Cores | Longest stall, s | The same beside it, with all changes |
|---|---|---|---|---|
| dd314aff | 19.1 to 19.9; 16.9 to 18.3 | 0.58 to 0.63 | 0.50 to 0.97 | |
| **All changes** | 12.6 to 14.5; 11.3 to 13.4 | **0.40 to 0.44** | **0.18 to 0.35** | |
| Without fewer statuses | 13.9; 14.3 | 0.44; 0.49 | 0.30; 0.45 | 12.6; 11.6 s |
| Without hidden messages | 14.4; 12.4 | 0.45; 0.43 | 0.34; 0.23 | 13.8; 11.3 s |
| Without rare full collections | 14.5; 13.6 | 0.46; 0.45 | 0.33; 0.42 | 13.4; 12.3 s |

Two of the six first calls with all changes took 43 s, and 18 s of the processor, which the table leaves out. See [below](#a-slow-call).

- **Fewer statuses.** A node sent one with every beat while it fetched, was in a round, was running out or was idle. Above 450 nodes it now sends one with every second beat then, and news at once as before. That is 29,000 for 42,000.
  Beats and pings are unchanged, and so are leases and the noticing of silence. A slow link takes about twice as long to show. Nodes that await streams, or are dealt sections, report as before.
- **Statuses and orders are hidden from the collector** (`_native/untrack.c`). They are plain data, so reference counts free them. With the fewer statuses, young collections took 0.5 s for 2.1.
- **Full collections are put off** while a job runs on 100 nodes or more, by Python's third threshold. It is our own loop that sets them off, so the user's program gets about as few as it would without us.
  We did not raise the first threshold, which needs no C, since the body of a loop over `imap` may leave large arrays in young cycles.
- **Nodes are looked at only as often as there can be news.** A search runs every 0.8 s for 0.5, and looks ahead every 2.5 s for 1. That took the searches from 1.9 s to 1.0. The run without it was spoilt by other load.
  While orphans waited for a silent node, or one node was of another kind, every decision walked all nodes: 8% of a real profile, and 0.9 s of one call here. A node gets a new order of items only if it has new long ones. Together these saved a fifth of the orders.
- **`imap`** finds the nodes of a delivered run by one comparison each, and the guess of the round's peers goes out to 150 nodes in a decision. Neither was timed by itself.

Staler knowledge cost the map little. These are fake nodes' seconds, for 1,000 nodes of 8 workers:

| Job | dd314aff | Now |
|---|---|---|
| The job above; ten seeds | 25.3 to 26.5 | 25.3 to 26.1 |
| Four nodes lost late; fifteen | 29.6 to 33.8 | 29.3 to 31.6 |
| A node replaced every 3 s; fifteen | 25.2 to 28.4, mean 26.5 | 25.9 to 28.0, mean 27.1 |
| 48,000 items, as in `every_call`; five | 9.1 to 9.4 | 9.3 to 9.5 |

## On separate machines

250 machines with four nodes each, and no fault. Each version had other machines. 518c2d84 lacks the rare full collections, and has other changes to the round.

| | The two calls, s | Broadcast; map; round | Cores | Longest stall, s |
|---|---|---|---|---|
| dd314aff | 34.1, 33.7 | 5.1, 6.5; 25.0, 23.8; 3.8, 2.8 | 0.61, 0.63 | 0.67, 0.87 |
| 518c2d84 | 32.8, 31.2 | 5.0, 5.6; 25.8, 23.8; 1.9, 1.5 | 0.50, 0.52 | 0.49, 0.57 |

A warm `every_call` went the other way, from 9.8 s to 12.2, in one run each: its broadcast took 3.7 s for 2.7, and its map 6.9 for 5.5. Fake nodes show at most 0.2 s of that, and we do not know whether the rest is the machines'.

## The broadcast is not the caller's

100 MB took 7.1 s on 1,050 nodes, and 1.5 on 300. But those shared a machine's two cores and its link by seven and by two. With one node on each of 300 machines it takes 1.1 s, and with four on each of 250 it takes 2.7.
At dd314aff the caller needed 0.4 to 0.85 s to send 1,050 light nodes their first orders, and now needs 0.3. Serving 100 MB to two real nodes beside that loop took at most 0.1 s longer than beside an idle one.
So about a tenth of the 7 s was the caller's.

## A slow call

Three of 22 calls of the benchmark took 43 to 45 s, and none of six at dd314aff. Its victims differ in each run. None recurred in eight calls with a trace, whose tails were all lost costly shots.
We found one way in which those take 14 s for 7, and [mended it](bugs/costly-orphans-went-to-one-node.md). That it caused these three is not shown.

## What failed, and what was not built

- **Hearing in batches.** A sleep of 10 ms before each poll saved nothing: 12.1 s for 10.7. The cost is in each message, and not in waking.
- **Keeping each node's outlook between searches.** Two searches in three looked ahead with a new forecast, and nodes that matter report between any two. So little could be kept, and the searches still walk every node. They are 8% of the loop.
- **A tier of nodes** that sums up others. Beats and pings are now a sixth of the loop, and leases rest on their going straight.

## What stands in the way

- **The stall.** Planning a round of 4,000 pieces and sending it takes 0.3 s in one turn. It is on the critical path, so slices would only delay it.
- **30 s for the call.** The broadcast takes 5 s where four nodes share a link, a central queue would end the map after 23.3 s, and the round takes 1.5.
- **Replicas.** Since a job guards its work from its first loss, the benchmark has twice the orders, and takes 0.50 cores. With a machine paused every 8 s, the real caller took 0.73.
- **A status lists all of a node's pieces.** With live values some have over 100 kB, and are decoded again each time.
