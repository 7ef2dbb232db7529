# A node's own processor time

`python -m benchmarks.node_cost` gives the figures here: one node of 32 sleeping workers.

## In a map

At 107 items a second, each a Window of 400 KB, the daemon took 0.37 of a core. The aim was 0.1. A third went to reading `/proc`.
A node measures its workers soon enough that they cannot fill its memory unseen, at 8 GB/s each. With 32 workers in 8 GB that is every 9 ms, and each time it opened two files a worker and made a whole decision.

| Change | Why the limit still holds |
|---|---|
| A busy worker's `statm` and list of children stay open. `status` is read only for the page tables, after 1 MiB of change or 2 s. | They are the same counters. A worker with children is measured as before. |
| A measurement leads to a decision only near the limit, or when one is due | The decision's check of memory began with the same test. |
| Nor does a result that fits what was reserved for it | Nothing has grown, and the task's end follows at once. |
| No more workers grow at once than the machine has processors | It counts all of the machine's, since `fn` may leave the node's. |

Cores, with the first three changes. The last acts only where workers outnumber processors, and we have not timed it.

| | `--memory 8GB` | 128 GB |
|---|---|---|
| 80 items a worker, three runs in turn, beside two Devito jobs on other cores: before | 0.37, 0.41, 0.38 | 0.22, 0.21, 0.19 |
| After | 0.22, 0.22, 0.23 | 0.15, 0.16, 0.17 |
| 125 items a worker, one run on a busy machine: before | 0.30 | 0.14 |
| After | 0.18 | 0.12 |

The first and third changes together took measuring from 14% of the loop's time to 8% with 128 GB. We did not time them apart.

**The aim is missed.** What is left is about 1.1 ms an item, in a flat profile: decisions 43%, taking in results 20%, waking from `epoll` 11%, and no function of ours over 3% by itself.
The loop sleeps between events, so we believe that it runs each on cold caches. Fewer tasks would help, as the longer job shows. But a worker's last 16 tasks are kept short so that items can still move, and we would not trade the map's end for 0.2% of a node of 32 cores.

A wrong lead: a sampler that goes by the wall clock put a third of the time in `send` and `recv`. That is where a woken worker takes the daemon's core. Sampled by processor time they are 5%.

## In a call of empty items

Two empty items a worker took 730 ms on 100 machines of 2 cores. The aim was 200. On one node such a call cost the workers 162 ms of processor time and the daemon 42.
A worker takes 5 ms to load, check and unload a job, in a flat profile that [we had trimmed before](repeated-calls.md#a-tiny-job). Its largest single step, the look at the working folder's mounts, is 13%.
So we wake fewer workers.

| Option | |
|---|---|
| Always begin on one worker, and add more when its first item is slow | Every real job would begin late. Not built. |
| **Recall whether the last call of the same `fn` was light** | Chosen. A first call is as slow as before. |

A job is light if three quarters of its items took under 1 ms each. Its repeat begins on the square root of its expected milliseconds in workers, since each further one costs the node's thread about 1 ms.
After 25 ms all may join, so that is what a wrong guess costs, once.

| 64 items, median ms of three runs in turn | Before | After |
|---|---|---|
| On 2 cores | 191, 157, 98 | 28, 19, 30 |
| On 6 cores | 129, 79, 57 | 22, 22, 25 |

The workers now take 11 ms of processor time and the daemon 9. With 8 items on 8 workers and 8 cores nothing changed: 15.5 ms for 15.3.
The 64 items are still seven tasks and a merge, since a worker's first task is one item and spans are aligned.
