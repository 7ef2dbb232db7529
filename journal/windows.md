# How a sum of Windows is stored

The target job adds 1.2 million shots into a 400 MB image. One dense partial (`np.zeros`, then an add in place) took
47 ms, which is 16 hours of one core. A sum must also keep the dense tree's grouping, so windows cannot simply be
painted into one image as they arrive.

Figures are from one process on a busy, shared Xeon machine, in float32. They include making each Window (4.5 µs for
16 × 16).

## Options

**One bounding box.** Right for neighbours, but two distant windows cost an image: 23 ms a shot for 64 scattered
16 × 16 windows.

**A fixed grid, one bounding box in each cell.** Merging is a dict update plus one add for each shared cell. With 4,096
scattered shots, in µs a shot and MB held:

| Grid | 16 × 16 | 8³ | 32³ | 20 × 20 × 400 |
|---|---|---|---|---|
| 4,096 elements, rows 4 times as long | 21, 7 | 36, 20 | 635, 331 | 1624, 393 |
| 16,384, cubes | 18, 19 | 37, 47 | 335, 353 | 1718, 395 |
| 16,384, rows 4 times as long | 20, 23 | 38, 50 | 352, 353 | 1317, 395 |
| 65,536, rows 16 times as long | 46, 137 | 84, 199 | 560, 371 | 802, 395 |
| **Shaped after the windows** | 22, 6 | 39, 18 | 381, 373 | 588, 394 |

No fixed cell suited all. The third row was built first. A profile showed that it cut each 4 × 4 × 400 aperture into
about 11 parts: 1.2 million of them, scattered, took 391 s.

**A grid shaped after the windows** won, and did that job in 103 s. A cell has a window's proportions and about twice
its size, within 4,096 to 65,536 elements. Two single boxes stay one box while their hull is no larger than their
sizes added, so a survey in line order rarely uses the grid at the low levels.

The price is that operands can disagree on the grid. Keeping the grid of the operand with more boxes failed: windows
with random edges from 4 to 99 were cut again at every level, at 390 µs a shot against 44 on the fixed grid. Letting the
coarser grid win settles after a few levels, and gives 97. That case is still slower than the fixed grid.

## What is still costly

The aim was a few microseconds an add. Making and adding a small window takes 15 µs, nearly all of it Python's index
arithmetic. In random order, each large subtree covers most of the image, so 1.2 million shots in one process peaked
at 1.9 to 3.0 GB.

## Bits

Skipping an addition of +0.0 is exact once −0.0 and signalling NaNs are gone, so a Window removes both when it is made.
It finds −0.0 by its bits rather than computing `data + 0`, which would also flush subnormals if `fn` has left
flush-to-zero on.

Which of two different NaNs survives depends on their place in numpy's loop (see [elementwise-ops](elementwise-ops.md)),
and a box's loop is not the image's. Such a sum is done densely. The first check for this added the operands both ways
and compared. A property test broke it: with boxes of different sizes, the two orders run different loops and can pick
the same NaN. Now the overlaps are compared directly, and only if some window's data held a NaN.

## In stripes

A Window and its dense array share a signature, so they can meet in one round. A chunk that no box touches is not
rendered. When only one operand's chunk is missing, zeros are really added, since the other may come from a dense array
that holds −0.0. Testing every box for each chunk took 0.24 s for a nearly empty 400 MB image in 64 KiB chunks;
bisecting sorted boxes takes 0.01 s.
