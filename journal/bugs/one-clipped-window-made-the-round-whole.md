# One clipped Window made the round whole

**Found by.** An independent model tester at 90993cce.

**How it showed.** Apertures of 16 columns that were clipped at the image's edges ended with `OutOfMemory` on every node. Under `out=`, one clipped or dead shot made the caller allocate the whole volume of 1.16 TiB.

**Cause.** Each leaf chose the order of its stored axes by its own width, and that order is part of a piece's signature. And a root that came to the caller was made dense before it was staged.

**Fix.** For an image of 16 MiB or more, the first order that any worker proposes to the driver holds for the job, for leaves and sums alike. Dropping the transposition would have made depth slices take seven times their data. A root of Windows is staged box by box, and under `treefold.add` a zero leaves it sparse. A Window with a NaN still keeps C order, since a NaN's bits depend on its place.

**Test.** `test_a_window_that_is_clipped_leaves_the_round_striped`, `test_a_sum_of_windows_that_comes_to_the_caller_is_not_made_dense`.

**A tester of the fix** found that every job of large Windows waited for a paused caller at its first item, and that one depth slice made wide sections ten times slower. Now a wide leaf always keeps C order, unasked. A narrow one at the image's edge proposes C order if that at most doubles its size.

**Cost.** A node's first narrow Window waits for the driver's answer. Among wide Windows, one that is narrow away from the edge, or clipped to under 24 bytes, can still make the round whole.
