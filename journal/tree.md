# The tree

## Problem

Float addition is not associative, so the grouping of a sum decides its bits. Run on one job, every peer that we measured
changed its bits with the cluster: MPI, Dask, Ray and Spark each gave different digests at 16x2 and 4x8. An inversion that is
restarted on fewer nodes then takes another path. Recovery has the same need: work that is redone must give the same value.

## Options

| Option | Who does it | Why not |
|---|---|---|
| Combine as results arrive | Spark, Hoplite, Vowpal Wabbit | Bits change from run to run |
| One slice a worker, then a tree | MPI, ParallelUtilities.jl, JUDI | Bits change with the cluster |
| Accumulators that ignore order | ReproBLAS | Sums only, and a 400 MB partial becomes 2.4 GB |
| A fixed tree with midpoint splits | oneTBB | Subtrees are not aligned blocks. 1.2 million items in 300 equal ranges are 3,540 partials. |
| A fixed tree with leaves of k items folded in order | oneTBB's grain | k is a further constant that can never change, and no k suits both microseconds and 400 MB |
| **A fixed tree that splits after a power of two** | RFC 6962, ReproRed | |

These counts are arithmetic. We built only the last option, because the contract fixes it.

## Why it works out

Every subtree is an aligned block of 2^k items, cut short at the end. So a partial is named by two integers, its sibling and
parent are arithmetic, and two partials are either nested or apart. That last fact is what makes recovery simple: `tile` picks
the largest pieces that cover the items, and anything computed twice is simply not picked.

The price of a tree down to single items is that folding 2^k items holds k + 1 partials, where a running sum holds two. So the
node chooses span lengths by memory: one item at 400 MB, up to eight at 40 MB, thousands for numbers. For microsecond items the
fold's bookkeeping costs about 0.18 µs an item.

`initial` is applied last, as `op(initial, root)`. Putting it in as item zero would shift every block by one. This has one trap:
a serial loop lets `initial` widen the type of the whole sum. That is detected on the first item.

The shape is pinned by literal examples in the tests, and by a recursive reference that shares no code with the engine.
