# Getting results out of the workers

## Problem

The baseline's overhead on the main job was 2.52 to 2.60 s, against hand-tuned MPI's 2.30 s. Its report put the difference in the map phase:
2.35 to 2.5 s for 2 s of sleep. An MPI rank adds each result into its own running sum. Ours must reach a sibling that another worker made.

Timing one item in the worker gave, as medians: 10 ms in `fn` beyond its sleep, 5 ms to copy 40 MB to shared memory, 1.5 ms of messages.
That is only 0.13 s a job. A trace of each node showed the rest: the fastest node finished 0.26 s before the slowest, whose copies took up to
30 ms. All 32 workers wake together, and share one machine's memory bandwidth. The last item is followed by a copy and four adds, 55 ms.

## What we did

| Change | Effect |
|---|---|
| Workers keep freed heap (`mallopt`), and the node pools segments while workers keep them mapped | In the baseline already. A new 40 MB segment cost 16.5 ms an item in the first job, and about 1 ms afterwards. |
| Elementwise merges run on the node's threads | In the baseline already, and off the workers' path |
| A worker begins its next item while a thread copies the last result | Map phase 2.26 to 2.30 s, from 2.34 to 2.42 s (with the next row) |
| One add is cut into slices for all the node's threads | The last merges come one at a time, when cores are idle |
| The heap is kept for 10 s after a job, and a lone piece leaves in four flows | 32 partials of 400 MB on one machine: 1.12 s, from 1.41 s (with the row above) |

The background copy helps only while `fn` leaves a core idle: it sleeps here, and might wait for a GPU or a file. It costs one more partial a
worker, so it is limited to results of 64 MB and to ample memory. It also brought a livelock, which the simulator found: a worker that was
copying looked idle, and was ended for its memory.

## What we did not do

- **Longer private spans** would match MPI's traffic, with no copy for most items. But a span of 0.5 to 2 s cannot be stolen or shared with
  another job, and at 400 MB it holds too many partials.
- **Having numpy allocate `fn`'s result in shared memory** would remove the copy, about a quarter of the memory traffic, and is the next thing to
  try. numpy's allocator hook needs C. With ctypes callbacks every small array would pay for a Python call, and a native module would need a
  compiler or wheels on every node.
- **Delaying the copies** until the other workers' bursts have passed would improve the benchmark, and nothing on real nodes.

## Fresh memory

At 10 Gbit/s with 400 MB partials we first measured 3.9 times the floor, and broadcasts that got slower with each run. The virtual machine's memory had
never been touched, and the host faulted it in. With it touched beforehand the same commit gave 1.67. A fresh 400 MB segment still costs 0.4 s, a pooled
one 0.03 to 0.08 s, so the pool is kept for 30 s.
