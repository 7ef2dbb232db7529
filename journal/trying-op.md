# Catching an `op` that works only in a loop

**Problem.** `lambda acc, x: acc + x * x` is ordinary in `functools.reduce`. In a tree it gave 6.7e14 for 204, with no error. And
`initial=np.zeros(shape)` with float32 images raised `TypeError`, since the loop would add in float64 and the tree in float32.

**Options.**

- Read `op`'s bytecode. It says nothing about compiled code or methods. Not built.
- Map the first items in the caller and try `op` there. That calls `fn` twice, on a machine that may lack the data or the device. Not built.
- Try it in a worker, on values that the job makes anyway. Chosen. Partials of the first eight items carry copies of their values up to
  the merge that has them all, so the verdict does not depend on the layout.

**Large values.** Eight copies of 400 MB are too many, so over 1 MiB two values are tried where they meet.

- Copying those two broke the memory bound: 2,210 MB for 2,058. Operands are now decoded again from their copy-on-write mappings.
- The first triple was `a, b, a`. That is a palindrome, so any commutative `op`, such as `(a + b) / 2`, passed. It is now `a, b, b`.
- Thinning the arrays would be cheaper, but breaks any `op` that knows their shape. Rejected.

**False errors** are the risk, since such programs ran before. Differences are judged against the operands' size, because sums cancel. The
order of a list does not count, because a heap's or `list(set(a + b))`'s is no promise; so an `op` that only reorders is missed. What differs
between two equal runs does not count. An `op` that merges files would do so twice, and is not tried.

**`initial`.** Workers need only its types. Sending it whole up to 1 MiB broke the soak's check that a small edit sends little, in 8 of 495
calls. Zeros in its place hid `np.divide` from `np.ones`. Each array now goes as its first element, which still hides
it from `np.arange`. So that is done over 4 KiB for a known `op`, and only over 1 MiB for one that is tried.

**Known sums** skip the trial. Each leaf is instead cast to the type that `initial + leaf` has, which gives the loop's dtype.

**Later values.** Leading zeros or sorted data make the first eight uninformative. Later trials must be at fixed places, or the error would come and go with
the schedule, and the serial call cannot know where an iterator ends. So they begin at items 8, 16, 32, and so on, which puts one in the second half.
With values of up to 64 KiB, summing 256 `Counter`s of 300 keys took 0.14-0.18 s against 0.06. With 4 KiB it takes 0.09 s against 0.07, so larger values are still missed.

**Memory, again.** A worker keeps its freed heap, so the pair's trial left one partial more for the rest of the job: 2,111 MB for a bound of 2,058,
in six runs of eight. It now gives that back (1,911-2,004). Forty drivers on a 600 MB node also peaked at up to 614 MB, and at up to 613 before any trial existed.
A new worker was budgeted 8 MiB and measures 12 to 14 MB. With 16 MiB, sixteen runs peaked at 471-555 MB.

That was not all: 4 of 24 loaded runs still passed the bound, at up to 2,104 MB, and none did with the pair's trial off. While it runs, the
trial holds two results at once. We guessed at an overlap with a result still being stored, and waiting for that changed nothing (5 of 40).
The node now counts one more partial while the first four items are under way: 0 of 40, at most 2,012 MB.

**Dead shots.** With the first four 2 MB images all zeros, `total + part * part` passed its one trial. A worker cannot know where the job's first live item is, and trying each
worker's first would make the error depend on the layout. But the merges that begin at item 0 are the same everywhere, and there are only log n. So `op` is also tried at each
of those in which just one operand is all zeros. That first missed a lone live item, whose value five squarings had taken to 2e-10: the difference was judged against the operand's
size. Nothing can cancel beside zeros, so there it is judged against the results alone.

**No clock.** A slow `op` used to be tried on fewer values, so a busy machine could pass what an idle one refused. It is now tried on all eight.

**Other libraries' floats.** bfloat16 has the dtype kind `V`, and got no tolerance, so a plain sum was refused for its rounding. It is now compared as a short float, and a known sum of arrays has no trial.
