# What `out=` costs, and an independent test of it

The method and today's figures are in [the manual](../docs/out.md#speed). This has the aims, the earlier figures and what a second tester found.

## Beside the aims

These are from before [the work on large sums](large-sums.md), which has the later figures.

| Aim | Measured | |
|---|---|---|
| The forty gathers in 7 s, on large nodes | 7.2 s, and once 10.1 | Narrowly missed. The round takes 1.6 s, and begins only when the map has ended. The shots alone, each with a new patch and no sum, take 6.1 s. |
| The same on nodes of 1 GB | 7.3 s | Likewise |
| Under 300 MB in the caller | 144 to 158 MB at every size, with the benchmark's own 28 MB of noise | Met |
| 40 GB on eight nodes of 4 GB, at 70% of the disk's rate | Not run: the disk had 80 GB free, and the job takes twice its result. At half of both sizes it is 25% of that run's disk, which wrote 1.1 GB/s. It wrote about 3 GB/s in every smaller run, which would give 9%. | Missed |
| Memory grows no faster than the result | The caller's is flat, and nodes stay under their `--memory` | Met |
| Time grows no faster than the result | 1.4, 2.1 and 3.8 s a GB at 5, 10 and 20 GB | Missed |
| The report says when memory slows a job | It does | Met |

Nothing is staged until the map ends. So a result beyond the nodes' memory is written to their disks, read and written again, which alone keeps one shared disk below 50%.
Nodes moved 2.9, 15 and 46 GB to their disks at those three sizes: more than the result, since sums that overlap stay apart or are moved again once added. At 20 GB the map took 44 s, of which workers waited 37% for memory, and the round 32 s.
To reach the aim, a box would have to be staged once no item that is left can touch it, and only `fn` knows what an item touches.

## Earlier versions

| Version | Gathers on 8 GB | On 1 GB | 10 GB on eight nodes of 1 GB |
|---|---|---|---|
| Before "add sums on disk only to save much" (e850de85), three runs | 7.0 s (6.9 to 8.3) | 7.6 s (7.3 to 7.8) | 36 s (33 to 37), with 24 GB moved to disk, where the disk alone takes 2.8 s |

That change left the bytes moved at about 2.3 times a result that is 1.25 times the nodes' memory.

## The benchmark

- The study's gathers had a Kirchhoff kernel that fills at most 16 of 40 angles. The benchmark's patches are dense noise of the same size, 28 MB, and a shot sleeps up to 72 ms, so that the math does not depend on the processor.
  That is harder on the wire and the disk. Each cell gets about 4.7 shots. Before `out=` the study's job took 22 s, 41 to 56 s on nodes of 1 GB, and 5.5 s tiled by hand, on a busy machine.
- Each run is checked at 200 random cells a line, bit for bit against `serial_map_reduce`.
- Sizes of node are `--memory`, which a node enforces itself. The caller has no limit: its peak is measured. The machine has 128 GB, so sums that nodes move to disk can stay in its page cache. Real small nodes would be slower.
- All nodes write to one local disk. No network file system or real object store was tried.

## The test

It used ordinary programs on real processes, first on the version that introduced `out=`.

| Tried | Runs | Found |
|---|---|---|
| Random targets (Zarr 2 and 3, sharded, other fills, byte orders, edge chunks, old contents, fsspec's memory store, h5py, memory maps, views), values (dense, transposed, Windows, NaN, -0.0, tuples), ops and options | About 600 | All had the plain call's bits |
| Nodes, a head or the caller killed, paused, cut off, reset, slowed or given corrupt packets during the round; also with an unseeded `fn`, persisted items and checkpoints; each followed by a second call, after which paused nodes woke | 50 | Right bits, no mark and no staged file |
| A kill and a pause with the sums on the nodes' disks | 2 | The same |
| Really full disks: the target's, its inodes, the caller's `$TMPDIR`, the nodes' | 7 | Each error said whether the target was touched. fsspec's own names no path. |
| A node that sees no folder, a copy of it, or a read-only mount | 3 | The caller staged for it |

Every bug was in the caller, around publishing, and none in the round:

| Bug | Now |
|---|---|
| Two calls at once on a target that is not a Zarr folder both succeeded, and left half of each | Refused within a process. Across processes there is no lock, as the manual says. |
| After a broken publish the user's own handle had no mark, and its next write of an attribute erased the stored one | Mended |
| With two targets, a break between them left one new, one old and neither marked | Mended |
| Two handles of one HDF5 dataset, URL or mapped file were not seen to be one | Mended |
| Under `initial=` or `checkpoint=`, a wrong shape was found only after the map | Mended |
| `cancel()` just before publishing gave `False`, and the job a bare `FileNotFoundError`. An array that was made anew gave that error too. | Mended |
| A submitted job's `timeout` broke publishing off halfway, in 15 of 40 tries | It waits |
| A refused target's error had no note, and the report left out the time of publishing | Mended |
| A JAX array or a read-only netCDF4 variable fails only at publishing | [Open](../docs/known-issues.md) |
