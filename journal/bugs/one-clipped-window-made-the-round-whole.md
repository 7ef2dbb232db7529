# One clipped Window made the round whole

**Found by.** An independent model tester at 90993cce.

**How it showed.** Apertures of 16 columns that were clipped at the image's edges ended with `OutOfMemory` on every node. Under `out=`, one clipped or dead shot made the caller allocate the whole volume of 1.16 TiB.

**Cause.** Each leaf chose the order of its stored axes by its own width, and that order is part of a piece's signature. And a root that came to the caller was made dense before it was staged.

**Fix.** For an image of 16 MiB or more, the first order that any worker proposes to the driver holds for the job, for leaves and sums alike. Dropping the transposition would have made depth slices take seven times their data. A root of Windows is staged box by box, and under `treefold.add` a zero leaves it sparse. A Window with a NaN still keeps C order, since a NaN's bits depend on its place.

**Test.** `test_one_odd_window_leaves_the_round_striped`, `test_a_sum_of_windows_that_comes_to_the_caller_is_not_made_dense`.

**A tester of the fix** found that every job of large Windows waited for a paused caller at its first item, and that one depth slice made wide sections ten times slower. Now a wide leaf always keeps C order, unasked. A narrow one at the image's edge proposes C order if that at most doubles its size.

**A second attempt** was for what that left: a narrow Window among wide ones, a NaN in a narrow one, and the wait of narrow ones.

| Option | Result, one run each at a load of about 100 |
|---|---|
| Never transpose, and ask nothing | Undone. 100 depth slices took a node of 600 MB to 748 MB, not 416. 400 took 26 s, not 5, and on 1,100 MB over 45 s, not 6. |
| C order for all rows of 24 bytes or more | Undone. Slabs of 500 by 500 by 6 took a node of 600 MB to 623 MB, not 526. |
| **C order if the table of runs is no larger than the data, nor than 1 MiB** | Kept. Large slices and slabs are stored as before. |

A Window of under 5,462 rows no longer asks the driver, since no clipping of it is transposed. A worker that has seen a wide leaf keeps its sums in C order.

**Cost.** A Window with rows of 24 to 95 bytes is stored at up to twice its size.

**Still open.** A node's first tall, narrow Window waits for the driver's answer. A Window of 128 KiB or more whose rows are under 24 bytes, or under 96 if it has over 43,690, is still transposed. Among wide ones, or beside one with a NaN, it can make the round whole. The cure is for nodes to convert a piece's order in a round, which was not built.
