# Mapping while the model travels

## Problem

On a model of noise the main job took 1.27 wire floors, and hand-tuned MPI 1.21. Nothing that broadcasts, then maps, then reduces can go below 1.05.
Real shots read an aperture of the model and write one of the image, so the three can overlap.

Figures are overheads in floors, from `python -m benchmarks.apertures`: medians of three runs, with the range in brackets. An aperture is a share of each side.

## The bound

Modelled for 300 x 32 and a million shots. With one span a node, the first shots of all nodes cover the whole model, so laziness alone gains nothing. The order of the shots does it.

| Deal | Aperture 0.1 | 0.2 | 0.4 |
|---|---|---|---|
| One span a node; with perfect stealing | 1.00; 0.62 | 1.00; 0.67 | 1.00; 0.75 |
| Waves, with blocks that are slabs | 0.11 | 0.21 | 0.41 |
| Waves, with bricks and shots in Z-order | 0.04 | 0.08 | 0.22 |

Bricks need the user to renumber the shots, so they were not built. At 16 x 2 with 256 shots a wave is two lines, and the bounds are 0.16 and 0.26.

## How a reader waits

A prototype tried demand paging, which needs no new name. What a reader gets from a block that has not come:

| Way | A load | A system call | A fork |
|---|---|---|---|
| `mprotect` and SIGSEGV | right, unless a library has its own handler | EFAULT | right |
| userfaultfd in user mode | right | EFAULT | **zeros** |
| The same with pages made ahead, as nodes do | **zeros** | **zeros** | **zeros** |
| userfaultfd as root | right | right | **zeros** |
| FUSE | right | right | right, but it needs a mount and a second copy |

So the wait is explicit, and a view exists only once its blocks have passed their hashes. Three rules keep all else from the memory:

- A worker makes no plain array over a region that is arriving: loading the pickle waits first. So which buffers the caller calls streamed changes only speed. The prototype crashed on its guard pages there.
- `__reduce__` waits for all, so every copy and pickle does. Only the check of `fn` is exempt, since it finds writes from page tables.
- The array is hidden from the collector. The first version did not do that, and reading `_values/views` showed that it copies whatever arrays it finds in a value such as `(model, model[0])`.

The node sets a byte for each block in shared memory, and readers poll it every 3 ms. A message would be sooner, but a fork has no connection. The prototype's C is not needed.

## What each step gains

The prototype, at 8 x 4 on 8 cores, where the plain call took 1.18:

| | Aperture 0.2 |
|---|---|
| The stream alone | 0.90 |
| With waves | 0.53 |
| With sections, imitated by separate calls; without stealing | 0.49 to 0.54; 0.41 |

It also showed three things to avoid.

- **An order for each node.** Asking first for what its own workers want took the waves from 0.53 to 0.96, probably since a relay and its child then fetch different blocks.
  So nodes report what has been asked for, and the caller sends all one order. It changes that only if over 1/16 of the inputs would go needlessly before a wanted block. With one fixed order, shots numbered backwards took 1.19.
- **A wait that counts as an item's cost.** Stealing took whole-model shots from 1.16 to 1.30. A worker now counts its waits in the words that it shares with its node, and both take them out of every time.
- **Waves for the whole job.** Each leaves a piece on each node, so they end when most nodes have the model.

The product, at 16 x 2 on an idle machine of 32 cores. Each cell has all three runs; one marked * met other tenants of the host.

| | Aperture 0.2 | 0.1 | Its last round at 0.2, s |
|---|---|---|---|
| Stream, order and waves (`1d87fbd3`) | 0.78, 0.83, 1.52* | 0.57, 0.57, 0.57* | 0.85 to 0.94 |
| With a short last section (`19b0e3c7`) | 0.46, 0.48*, 0.54 | 0.33, 0.45, 0.83* | 0.19 |

Eight waves gave one round 128 pieces, and it took 2.5 times as long as with one piece a node. Cutting the job into 1/2, 1/4, 1/8 and 1/8 at its first value leaves the last round one wave.
It is cut only if the first wave has asked for a part of the model: if the shots run across the slowest axis, every section would be a whole image.

## The aims

They are missed, but for the last. The runs at `831ae81d` came in three rounds of two, and other tenants of the host took processor time in each: the virtual cores waited 240, 239 and 48 s in all.

| Job at 16 x 2 | Aim | `19b0e3c7`, the two quiet runs | `831ae81d`, the third round | Its other four runs | MPI in slabs |
|---|---|---|---|---|---|
| Aperture 0.2 | 0.4 | 0.46, 0.54 | 0.50, 0.51 | 0.54, 0.71, 0.80, 1.01 | 0.44 (0.44-0.45) |
| Aperture 0.1 | 0.3 | 0.33, 0.45 | 0.33, 0.43 | 0.32, 0.37, 0.55, 0.63 | 0.35 (0.35-0.36) |
| Backwards | 0.45 | 0.46, 0.48 | 0.48, 0.52 | 0.67, 0.80, 0.85, 0.92 | not run |
| Whole-model shots; without the stream | no worse | 1.17, 1.15; 1.16, 1.16 | | | |

The plain call took 1.19 (1.18-1.21) in those rounds, and MPI without slabs 1.07 (1.07-1.08). A cold cluster's first call took 0.55 to 0.69 in the quiet runs.

The best run at 0.2 has 0.89 s of overhead. The first wave's blocks take 0.41 s on a link, and the last section's 0.08 s. Its round took 0.10 s more than that.
The other 0.3 s lie in the map. Traces on smaller layouts put about 0.18 s in the start of the broadcast and the depth of the trees, and about 10 ms between any two items.
That gap was 20 to 60 ms in traces that were short of cores. It may be why a contended host costs the stream more than the plain call, whose nodes do not relay while they map. It was not traced at 16 x 2.
So the next step is to hand a worker its next task before it has finished the last. Time ran out before that.

## Wrong guesses

- **A cap on the dealer's share is not a wave.** A node that ran low took its whole reserve, four waves' worth of neighbours, and others got items that were far ahead of the broadcast.
  In the simulator that took 0.46 of a broadcast, and dealing to all nodes at once 0.32.
- **A first wave before anything is known.** With dense partials it left two pieces a node or more, and took 2.26 broadcasts against 1.45 without a stream (simulator).
  So one node goes first, with the start of the span that it would have had anyway. If it reads most of the model or returns a dense value, the job is laid out as ever.
  Waiting for its value would cost a script's only call most of the gain, so code that names `Window` is taken to return one. The first value corrects that, and the next call remembers.
- **Ending the waves with the broadcast.** In some runs the last section had pieces on 15 nodes of 16, so one had mapped a wave too many. The last four are now dealt as waves too. No gain shows through the noise: 0.58 (0.48-1.16) before, and 0.62 (0.50-1.01) after, in six runs each that other changes also lay between.
- **"A wait is no stall" can be a hang.** An item that has begun cannot be stolen, so it waited for its aperture at a link that crawled.
  Once a node with the model has been idle for a second, nodes that are far behind stop their waiting items, and map no more until they have it all. Late nodes begin that way.

## Jobs that it was not tuned on

4 x 2 with 50 MB at 250 Mbit/s, two benchmarks at a time on 4 cores, at a load of 40 to 60 on the machine's 32.

| Job | Plain | Stream |
|---|---|---|
| Aperture 0.2 | 1.19 (1.17-1.24) | 0.37 (0.35-0.45) |
| With `rebalance=False` | | 1.07 (1.04-1.11) |
| Backwards, finding the order in each call | | 0.51 (0.49-0.55) |
| Backwards, beginning with the last call's order | | 0.42 (0.36-0.46) |
| From the middle and round again; with the last call's order | | 0.55 (0.53-0.56); 0.49 (0.47-0.61) |
| Across the slowest axis | 1.19 (1.19-1.20) | 1.07 (1.00-1.09) |
| Shots that read the whole model | 1.23 (1.18-1.27) | 1.21 (1.21-1.22) |
| Dense partials | 1.21 (1.20-1.23) | 1.03 (0.98-1.10) |
| One wave of 2 s shots that read from the top down | 1.04 (1.03-1.11) | 0.19 (0.17-0.20) |
| A smooth model | 0.59 (0.58-0.60) | 0.21 (0.20-0.23) |
| An inverted model, aperture 0.06, 900 shots of 20 ms | 0.80 (0.79-0.92) | 0.35 (0.30-0.37) |
| 3 x 3, aperture 0.37, 100 shots of 0.15 s | 1.17 (1.16-1.20) | 0.69 (0.69-0.72) |
| 3 x 1, shots that use the processor | 1.11 (1.09-1.13) | 0.37 (0.36-0.39) |
| 2 x 2, 2 GB and 400 MB at 10 Gbit/s, two runs | 1.34, 1.47 | 0.50, 0.54 |

## Not done

- A waiting item keeps its core, so another job cannot use that meanwhile.
- In a function's first call, the other nodes load the job only once the first has shown what it reads. That took over a second on a machine that was short of cores.
- Jobs without a stream get no short last section, which [did not pay in a trial](full-size.md#sections-without-a-stream).
