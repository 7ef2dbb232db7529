# What a warm iteration still costs

**Problem.** Nothing is built again between an inversion's calls, yet three aims were missed. `checkpoint=` added 25% to Devito's iteration, for an aim of 5%.
Devito took 4.6 s for Dask's 4.4, and LSQR on Kirchhoff 0.36 s for 0.20, where the aim was half of Dask's overhead. **All three are still missed.**

These are `py-spy` samples on four cores of an EPYC whose other cores were busy, at a load of 100 to 170. So the parts can be compared with each other, but not with [the idle machines' figures](whole-inversions.md#devito).

## Devito

The job is that of `benchmarks.devito_iterations`, with three shots on three workers. Figures are seconds a call, as means of four warm calls in a row. The three ways ran one after another.

| Part | Cached solver | Captured solver | That with `checkpoint=` |
|---|---|---|---|
| The item | 1.50 | 1.19 | 1.18 |
| The caller packs the job | 0.04 | 0.22 | 0.24 |
| It compares the job with the last save | | | 0.04 |
| A worker loads the job, which for a solver is mostly SymPy | 0.02 | 0.15 | 0.20 |
| It marks the inputs, to see writes | | 0.08 | 0.09 |
| It checks the files that it has used before | | | **0.19** |
| It tells the caller of those | | | 0.03 |
| The round, and the save | 0.005 | 0.004 | 0.04 |
| A full collection as the job is unloaded | 0.27 | 0.18 | 0.18 |

We had guessed that the tracer's stops at each `close` slowed the items. They do not. The largest part was our own check of 220 paths, such as those that the import of Devito had tried.
Each look stopped for the tracer, and a missing path took a stop for each of its folders. The tracer now makes that check itself, in 6 to 14 ms.

This is the time of a call outside its longest item, with two shots on two workers. The two ways took turns, and each cell has the median and range of seven calls. The versions ran once each.

| Who checks the files | Without | With `checkpoint=` | Added |
|---|---|---|---|
| The worker | 0.66 (0.48-0.92) | 1.26 (1.05-1.67) | 0.60 |
| The tracer | 0.53 (0.51-1.12) | 0.82 (0.65-1.21) | 0.29 |

That is 15% of this short call. It is a fixed cost, so 5% needs an iteration of about 6 s. The benchmark itself, with three shots, then gave 3.66 s (2.34-4.10) for 3.05 (1.94-3.71) without, 2.62 (1.72-2.89) with the cached solver and 2.11 (1.99-3.01) on Dask.

| What would gain more | Why it was not built |
|---|---|
| Keep the loaded solver while its pickle is the same: 0.3 s | Items write to it, and it lies in one pickle with the model. A cached solver already avoids this. |
| Skip the collection | It runs only when the heap has grown by a quarter, or the inputs are still held. It is the largest part with a cached solver, but without it a worker would hold dead objects while others need the memory. |
| Exempt the libraries' objects from it, with `gc.freeze` | The guards search the heap for open files and their holders, and would no longer see those objects. |

## LSQR on Kirchhoff

An iteration is two calls. With six shots on three workers it took 222 to 256 ms. The caller used 71 to 85 ms of processor time in that, the node 80 to 97, and each worker 112 to 141.
With twelve shots, the workers' samples fell thus:

| Part | Share |
|---|---|
| The items | 14% |
| Merges by `list.__add__`, with the trial of that `op` | 12% |
| Messages from and to the node | 12% |
| [Tracing the items' reads](live-values.md#what-a-library-keeps-by-its-own-means) | 10% |
| Loading the job | 7% |
| Hashing the values, to see writes | 7% |
| Walking them, for copies of the caller's objects | 6% |
| Checking the packages' builds | 6% |
| Storing results | 6% |
| Checking `fn`'s other writes | 4% |
| Smaller parts | 16% |

No part is large. Half of the walk went to copying `sys.modules` for each function's globals, which it no longer does. That gain is too small to show in the iteration.
The trace is new, and costs each worker about 25 ms of processor time an iteration. In three turns the iteration took 256, 222 and 247 ms with it, and 271, 235 and 222 without.

With eight shots Dask's overhead was 198 ms on these cores, so the aim allows 100. The caller and the node alone compute for longer than that.
To meet it, a repeated call would have to keep its loaded job and the baselines of its checks, and send only what has changed. Today [each call is a new job](../docs/architecture.md#a-repeated-call), which is why nothing in it can be stale.
