# Filling a fast link from Python

## Problem

A smooth 2 GB model took 1.05 s to three nodes at 10 Gbit/s, where the link allows 0.58 and a stand-alone prototype took 0.72. It was no faster at 25 Gbit/s, and the nodes' cores were over half idle.
The suspects were relays that ran ahead of their children and encoded again, the window, and new pages.

All figures are for a driver and three nodes of 8 virtual cores each, on one quiet machine, unless they say otherwise. Variants alternated on one cluster, and every run is shown.
Such machines differ, so compare only within a table.

## It was the GIL's handovers

We recorded when each chunk arrived, and the wall time and processor time of each step.

- A store eight times as large cut the encoding again from 1,045 chunks to 33, and the call took 1.29-1.45 s for 1.34-1.62. So that was a symptom.
- On a busy machine, sealing took 0.69 s of wall time for 0.10 s of processor, and taking the store's lock 6.8 s for 0.08. Those threads were waiting to get the GIL back.
- Six threads that each sealed 512 KiB and then ran 15 µs of Python got through one turn in 61 µs, together. So a contended handover costs the whole process about 45 µs,
  which is a sleeping virtual core's time to wake. Pinning the threads, or `SCHED_BATCH`, changed nothing.

A relay gives up the GIL about a dozen times for a chunk, and runs 0.35 ms of Python with cold caches. That is about a millisecond for each chunk, whatever its size, and no thread can overlap it with another's.
A model in 955 chunks thus takes a second. A profiler shows the GIL as mostly free, since nobody holds it while its next owner wakes. That had misled us.

## Fewer chunks, and one connection

Smooth, in seconds:

| | Chunks of 2 MiB | 4 MiB | 8 MiB | 8 MiB at 25 Gbit/s | Noise, 8 MiB |
|---|---|---|---|---|---|
| Three lanes to a tree, each doing all of a chunk's work | 1.24-1.31* | 1.03, 1.16 | 0.91, 1.15 | 0.85, 0.86 | 1.99, 2.07 |
| One lane, with spare cores that encode, decode and hash | 1.24, 1.40; 1.51-1.56* | 0.95, 1.05 | 0.92, 1.02 | 0.74, 0.76 | 1.80, 1.87 |
| Two lanes with spare cores | | | 1.05, 1.12 | 0.91, 0.98 | 1.92, 1.95 |

\* On another machine, with a relay's store of 16 MiB.

We had expected the spare cores to be the gain. With small chunks they lost, since they add handovers. The gain is the chunks' size. Spare cores then let one connection do,
which keeps chunks in order and is better on noise. So lanes went, but for [the fastest links](#noise-at-25-gbits-fewer-wakings-and-a-second-lane). A lane does the work itself when no core is spare, which slows its source and bounds the memory.

The size is now the inputs over 100 times the hops, at least 2 ms of the link after compression, and at most 8 MiB, or 48 MiB over the hops. The link's rate alone would not do:
a caller's first job does not know it, and with chunks that are too small it is measured too low, so they stay small. With 4 MiB we saw just that.

On 16 nodes at 1 Gbit/s the new rule doubles noise's chunks to 256 KiB: 1.74-1.76 s, with a fifth less processor time than 128 KiB at 1.76-1.77. Chunks of 64 KiB took 2.1 s.
On 64 nodes at 200 Mbit/s, 128 KiB took 2.38, 2.45 s and 32 KiB 2.33, 2.36, though with 0.45 s of processor a node for 0.80.

## The start

On 16 nodes at 1 Gbit/s, a smooth 200 MB model went at the link's rate from its first tenth on. That tenth took 160 to 190 ms for 58. Every node was making all of its pages, and the driver was hashing on eight threads.

| 16 nodes, smooth | Seconds |
|---|---|
| Before | 0.74, 0.76, 0.86 |
| The first names hashed alone, and before the job is announced | 0.73, 0.74, 0.81 |
| That, with pages made slowly | 0.70, 0.71, 0.74 |
| Pages made slowly, and the first names hashed alone while the job is announced | 0.73, 0.73, 0.73 |
| The third row with four hashing threads; with a window that ignores queues; with half of that window | 0.72; 0.72-0.73; 0.71-0.75 |

We kept the names, and for a while made pages at twice the pace of their use. On 48 separate machines behind capped uplinks, 100 MB then took 0.88-1.45 s for 0.80-1.00.
That version also had a least chunk of 2.7 ms, and we took both back without telling them apart. Pacing helps nodes that share one machine's cores. A real node is idle while the trees fill, and may as well make its pages then.

Fixed windows gained nothing that we could measure, on 3 nodes or on 16, and cost noise at 10 Gbit/s a fifth (2.35, 2.65 s for 1.98, 2.15). The two trees stayed within 50 ms of each other by themselves.

## What failed: warm caches, and forwarding first

In a run, every step is two to five times slower than by itself: AES-GCM does 1.8 GB/s for 11, and BLAKE3 2.2 for 7. We count 62 GB of memory traffic for the four hosts, which share one machine's.
So we sealed a body in records small enough to stay in the cache ("Seal large bodies in records, and forward chunks before decoding them"). Chunks were 4 MiB here:

| | One record | 1 MiB | 512 KiB | 256 KiB |
|---|---|---|---|---|
| Smooth, 10 Gbit/s | 1.06-1.13 s | 1.14-1.29 | 1.14-1.31 | 1.52-1.72 |
| Smooth, 25 Gbit/s | 0.91, 1.03 | 1.03, 1.11 | 1.20, 1.21 | |
| Noise, 25 Gbit/s | 1.19, 1.29 | 1.14, 1.16 | 1.25, 1.34 | |

The processor time hardly fell. A record adds four handovers and next to no Python, so this is also the cleanest proof that handovers are the limit.

These made no difference that we could measure, each by itself: forwarding a chunk before it is decoded, 1 MiB unsent in a socket, a receive buffer of 8 MB from the start,
and hashing on four threads or at the lowest priority.
Nor did short time slices or cores of their own for the connections' threads, a lower priority for the others, a store three times as large, a smaller window, or one thread for pages (all 0.92-1.16 s).

## How near the limit

`python -m benchmarks.broadcast`, before and after on one machine, whose host took its cores away at times. Median and range of two or three runs, in seconds:

| | With lanes | Now | Now, on two other machines | Prototype, on yet another | Limit |
|---|---|---|---|---|---|
| 10 Gbit/s: smooth | 2.15 (2.11-2.24)* | 1.05 (0.96-1.11) | 0.84-1.16 | 0.76 | 0.58 |
| inverted | | 1.26 (1.22-1.30) | | | 0.80 |
| noise | | 1.95 (1.93-2.01) | 1.80-1.87 | | 1.67 |
| 25 Gbit/s: smooth | 1.40 (1.39-1.41) | 1.04 (0.91-1.06) | 0.74-0.96 | 0.70 | 0.24 |
| noise | 1.52 (1.38-1.66) | 1.54 (1.52-1.57) | 1.07-1.29 | 0.98 | 0.68 |

\* The host held the cores back for 47 s in that run, so it overstates the gain. In alternating runs, lanes with chunks of 2 MiB took 1.24-1.31 s on one machine, and the gain is more like a quarter.

Other forms of the smooth model took 0.79, 0.96 s in Fortran order, 1.00, 1.02 as 2-D slices, and 1.33, 1.47 in float64. The benchmark's model is inside a class.

What is left: the first tenth takes 0.2 s for 0.06, while the driver hashes and the nodes make pages. Then the middle node's link is full both ways, so it never makes up for a wait,
and the last node ends 0.15 to 0.25 s after the driver. On noise at 25 Gbit/s we believe that the machine's memory is the limit, but have only counted the traffic.

## Large chunks broke `--memory`

The ledger allowed a fixed 96 MiB for the node itself, from the time when chunks were 256 KiB. A relay may hold 30 chunks: 8 for its children, 8 on spare cores, 2 for each lane and 5 for each child. With 8 MiB that is 240 MiB,
and each idle connection kept 8 MiB more. Measured from outside, a node of 761 MB that relayed a 600 MB model peaked at 794 MB.

To count them for the job's whole life would have taken memory from jobs that just fit, and to count them as a job's least need would have refused some. So:

- They count while a node fetches, and until 0.3 s after it last served a chunk. Then the kept chunks go, and the heap is trimmed. An idle connection keeps no large buffer.
- The driver halves the chunks until their buffers are an eighth of what the job leaves on its smallest node. A node cannot choose for itself, since its children ask in their own size. A smaller node that joins later sits the job out.

A node that is mapping already, and then serves a newcomer, counts its buffers only from its next decision. They are a third of the whole, so about the ledger's 4% of headroom at worst.

## Models of many arrays

A model of 4 MB arrays took 2.35 s, since its blocks limited its chunks to 512 KiB. One of 100 MB fields has the same blocks. We weighed three ways, and built the last:

| Way | Against it |
|---|---|
| Larger blocks in a larger job | A model's names would depend on what else the job holds, so an unchanged one could be sent again. |
| Join the arrays into one buffer, as tiny ones are | An array that changes its size moves all that follow, and an edit of every tenth array resends far more. |
| Several chunks in a frame | One more copy of what travels, and Python's work for each chunk stays. |

Each chunk is still encoded by itself, so a frame may mix arrays of any kind, and a relay can pass on any part. One call in C decodes a whole frame, and so gives up the GIL once.
A receiver asks for whole frames, or each request would end in a short one. The 4,000 chunks of 2 GB came in 243 to 265 frames, where one array takes 241.

Smooth at 10 Gbit/s, alternating, medians of two calls: **1.60, 1.60 and 1.61 s for 2.22, 2.41 and 2.56.** One array took 1.0 to 1.2 s on that machine, so the cost does not follow bytes alone yet.
The driver still gives up the GIL to encode each chunk, and every host to hash each block. On a busy machine the last names came after 0.6 to 1.2 s, where one array's took 0.2 to 0.7. We have not told these apart.

## Reusing an evicted model's pages

An evicted block's range now goes to a pool, as a freed result's does, and the next block of the same size takes it with its pages made and mapped.

- A range is freed only with its last view, and a worker's job holds one until the worker has unmapped it or ended.
- Only whole huge pages are pooled, and only for their own size. So the new block overwrites every byte, and it is checked before a worker maps it. That leaves out arrays of up to 128 MiB, whose blocks are smaller.
- The pool lives in memory that is free, or promised to blocks whose names have yet to come. Without the second part, admitting the next job would empty it just before its use.
- What is evicted, and when, is unchanged. To evict a caller's older models sooner would gain from the third call on, but no node can tell them from models that will come round again.
  So **it gains nothing until the cache's share is full**: with a 2 GB model on a 125 GB node, for some 15 calls. Nor does it after a pause of 30 s.
- **The pool first broke the memory limit.** Three 200 MB models took turns on a 450 MB node, which peaked at up to 456 MB in 18 runs, and 502 under load. Without the pool the worst was 390.
  Our reading is that an evicted block, still held by the ending job, reached the pool after the next model's ranges were chosen, and stayed until the next decision.
  Now whoever makes new pages first gives back all that is beyond the pool's limit, and the worst of 24 runs was 412 MB. The speeds above are from before that change.

One smooth array at 10 Gbit/s, on nodes that cache one model. Three alternating runs, each the median of four calls, of which the first has new pages:

| | Seconds | The busiest node's processor seconds |
|---|---|---|
| Before shared frames | 1.16, 1.03, 1.18 | 5.0, 4.5, 4.8 |
| Shared frames (two calls each) | 1.16, 1.18, 1.27 | 5.1, 4.7, 5.2 |
| With reused pages too | 0.91, 0.99, 1.13 | 4.0, 4.2, 4.7 |

The second row may show a small cost of shared frames, or only that early calls are slower. We have not timed reuse on virtual machines whose host takes back free pages. A GB of new ones costs 2.7 to 4.0 s there, so it should gain most.

We have not mended the slow first tenth. One lead: on a busy machine the first names cover 64 MB, which is 18 ms of the link, and the second lot came 90 ms later.

## Noise at 25 Gbit/s: fewer wakings, and a second lane

The aims were 0.75 s for 2 GB of noise to three nodes, where the link allows 0.67, and 32 Gbit/s (0.5 s) with no throttle. **Both are missed.**

| `benchmarks.broadcast --kind noise`: medians of four calls, three runs in turn | Before | With both changes |
|---|---|---|
| 25 Gbit/s, s | 1.29, 1.23, 1.27 | **0.99, 1.09, 1.04** |
| The busiest node's processor seconds | 4.2, 4.5, 4.4 | 5.3, 5.8, 5.6 |
| 10 Gbit/s, s | 1.90, 1.97, 1.94 | 1.95, 2.03, 1.97 |
| The busiest node's processor seconds | 5.1, 4.9, 5.5 | 4.7, 4.8, 4.6 |

Single calls at 10 Gbit/s took 1.84 to 2.20 s before and 1.89 to 2.15 after, so we cannot tell whether it lost 2%.

- **A reader is woken for each 512 KiB** of a frame of 1 MiB or more (`SO_RCVLOWAT`), and no longer for each packet. The frame's end is read as before, since nothing need follow it.
  By itself it saved a tenth or more of a relay's processor time in four sets of runs, and nothing in three on busy hosts. A gain in seconds showed in one quiet set.
- **A second lane to each tree** gives the seconds. One thread seals and sends about 1 GB/s, and half of the link is 1.5. It costs a quarter more processor time; our guess is that more threads then share physical cores.
  Lanes lost before wherever the link or the decoding was the limit. So a node adds one only if some job's chunks have come at over 10 Gbit/s, this job's have 4 MiB or more and come plain and undamaged, and it has six cores.
  A node's first job thus gains only once it has shown that rate, and the benchmark does not time its first call. We timed chunks of 4 MiB only on a busy host: 1.09-2.00 s with two lanes, and 1.35-2.10 with one. With 8 MiB that host showed no gain: 1.11-1.79 for 1.00-2.07.
  The ledger is unchanged, since a relay keeps no plain chunk and a child's lane holds one for five. The second lanes end once encoding has saved a chunk's bytes. Until they have read what they asked for, they are not counted.

### Each by itself

Switches alternated on one cluster ("Try lanes, records, sealing ahead and socket options behind switches"). These are seconds at 25 Gbit/s, as the median and range of three or four calls.
Each set ran on its own machine or cluster, so compare only within a set.

| Set | Variant | Seconds | The busiest node's processor seconds a GB |
|---|---|---|---|
| 1 | As before | 1.42 (1.21-1.47) | 2.33 |
| 1 | **Two lanes** | 1.07 (0.98-1.10) | 2.68 |
| 1 | Records of 1 MiB in a frame of 8 | 1.49 (1.15-1.67) | 2.39 |
| 1 | 2 MiB unsent in a socket | 1.40 (1.17-1.44) | 2.18 |
| 1 | CUBIC for the machine's BBR | 1.20 (1.15-1.22) | 2.11 |
| 1 | No hash on the nodes | 1.42 (1.39-1.44) | 1.94 |
| 1 | The caller hashes on four threads, and names in ten instalments | 1.44 (1.42-1.49) | 2.42 |
| 1 | Chunks of 2 MiB | 1.56 (1.46-1.60) | 2.45 |
| 2 | Two lanes, records of 1 MiB, 2 MiB unsent and CUBIC | 1.13 (1.02-1.18) | 2.24 |
| 2 | That with records of 512 KiB | 1.57 (1.49-1.58) | 2.28 |
| 2 | That with 1 MiB, and no hash on the nodes | 0.89 (0.88-0.96) | 1.81 |
| 3 | As before | 1.28 (1.09-1.39) | 1.99 |
| 3 | **Fewer wakings** | 1.05 (0.98-1.17) | 1.76 |
| 3 | That with 2 MiB unsent | 1.27 (1.23-1.28) | 2.00 |
| 3 | That with two lanes | 1.02 (0.98-1.04) | 2.57 |
| 3 | That with Reno, and records of 2 MiB | 0.98 (0.98-1.00) | 2.34 |
| 4, no throttle | As before | 1.48 (1.23-1.50) | 2.13 |
| 4 | Fewer wakings, 2 MiB unsent and two lanes | 1.05 (1.03-1.19) | 2.55 |
| 4 | Three lanes, with records of 2 MiB | 1.39 (1.19-1.39) | 2.32 |
| 5, a busy host | As before | 1.84 (1.80-2.47) | 2.95 |
| 5 | Fewer wakings | 1.78 (1.66-1.98) | 2.89 |
| 5 | That with a window of 32 MiB | 1.80 (1.72-1.86) | 2.87 |
| 5 | That window, and a thread that sends while the next frame is sealed | 2.00 (1.84-2.17) | 2.95 |
| 5 | Fewer wakings, and records of 2 MiB sealed ahead on other threads | 2.21 (2.07-2.34) | 3.09 |
| 5 | Fewer wakings and two lanes | 1.67 (1.56-1.82) | 3.30 |

Another congestion control added nothing beside two lanes, and it is the site's choice. Records stay out, as before: they add handovers of the GIL, and the cipher was no faster in them.

### The limit is the middle node's cores

We had believed that it was the memory. But the middle node opens, hashes and seals all 2 GB. In a profile it took 4.9 s: AES-GCM 1.8, BLAKE3 0.8, the sockets' copies 0.6, waking and switching 0.6, and Python 0.2.
Every machine whose processor we asked for was a Zen 3, where OpenSSL's AES-GCM takes 0.4 s a GB by itself, warm or cold. On a Zen 5 it takes 0.08, but we had no quiet one.
With two lanes that node needs 5.5 s of its 8 virtual cores, which is 0.7 s with none ever idle. A fifth of the model then takes 0.16 to 0.18 s, the first one 0.3 while the caller hashes, and the last hop 0.06 more.
With no throttle it is no faster: 15 Gbit/s.

- **Hashing after the first items have begun** would gain at most 0.24 s here (set 2), and move that work into the map. A relay already passes a chunk on before its block is hashed. We [built it later](#the-hash-behind-the-transfer).
- **Passing on sealed bytes** would save that node 0.9 s, and needs a key that a job's nodes share. We did not build it.
- **Opening in place** would save a buffer, but `cryptography` refuses buffers that overlap.

### The round, and the main job

The round of 400 MB took 0.25 s (0.22-0.27), for an aim of 0.18. Records of 1 MiB gave 0.23 once and 0.24 again. Fewer wakings, 2 MiB unsent, CUBIC, no lock on making frames and no limit in flight each gave 0.24 to 0.26.
On a busy host, chunks of 2 or 8 MiB, and one or eight lanes, gave 0.30 to 0.33 for 0.33.

The caller's new pages are the best lead, since the threads that read the streams make them. With four threads that made them ahead, that host gave 0.25, of which starting the threads seems to have taken 0.05.
One thread ("Make the pages of a large dense result ahead of its stripes") gave 0.25, 0.26 and 0.30 s for 0.36, 0.28 and 0.34, again on a busy host. The best calls took 0.22 either way, so it is **undecided**, and we took it back.

Noise at 16 x 2 is still 1.29 floors for MPI's 1.21. Its chunks have 256 KiB, so neither change touches it. [one-calls-timeline.md](one-calls-timeline.md) has the later work.

## The hash behind the transfer

In "Try the hash behind the transfer, and other changes to the wire, behind switches", a node begins to map once its large plain blocks are there, and hashes them meanwhile.
It holds back each task's end until all have passed, and fails the job if one has not.

2 GB of noise to three nodes of 8 Zen 3 cores. Switches alternated, with two calls on each of three clusters. These are seconds until the last node begins an item:

| | 25 Gbit/s | No throttle |
|---|---|---|
| As it is | 1.04 (1.01-1.19) | 0.99 (0.97-1.05) |
| All hashing after the transfer | 0.94 (0.91-1.04) | 0.94 (0.85-1.02) |
| One thread hashes during it, and all the rest after | 1.01 (0.98-1.08) | 0.97 (0.93-1.01) |
| The caller hashes on three threads, and names in 18 instalments | 1.06 (1.01-1.09) | 1.02 (0.98-1.06) |
| That, with 8 MiB unsent in a socket | 1.06 (1.02-1.12) | 1.01 (0.92-1.06) |
| That caller, and all hashing after | **0.93** (0.89-0.96) | **0.91** (0.81-1.01) |
| That, with three lanes | 1.02 (0.99-1.06) | 0.93 (0.89-0.99) |

So it gains 0.1 s, and reaches neither 0.75 s nor 32 Gbit/s: the best median is 18. **We took it back.**

- The busiest node still takes about 5.3 s of processor. The hash's 0.8 s only moves into the first item, which in this benchmark sleeps for 0.1 s.
  By that count, shots that use all 8 cores would lose the 0.1 s again. We did not time such shots.
- `fn` would run on unchecked bytes. Its value can be held back, but not the files that it writes.

At 5.3 s on 8 cores the limit is 0.66 s, and 0.56 without the hash, with no core ever idle. So 32 Gbit/s, or 0.5 s, needs more or newer cores.
Passing on sealed bytes would take 0.9 s of that processor time, about as much as the hash, so we expect 0.1 s of it too. That is not worth a key that nodes share, and it is still not built.

The round of 400 MB took 0.26, 0.27 and 0.27 s on that machine, as medians of four calls, for an aim of 0.18 and a limit of 0.135:

| Trial | Seconds |
|---|---|
| Four threads make the result's pages, from when peers are dialled | 0.27, 0.25, 0.25 |
| Threads that are started without waiting for them | 0.27, 0.27, 0.25 |
| Two threads for the pages, 2 MiB unsent and four times as much in flight | 0.28, 0.28, 0.25 |

So the caller's pages, our best lead, are 0.02 s at most. We have not found the rest.
