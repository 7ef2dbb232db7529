# Repeated calls

## Problem

An inversion makes the same call many times. Blocks that a node has are not sent again, but each call still paid for pickling, hashing,
loading in every worker, mapping, and the marks that show whether `fn` changed anything. With a dict of 500,000 tuples a warm call took
81% of the first one's time. With a 400 MB array that 32 workers each read, it took 0.21 s, of which 0.13 s went on page faults and unmapping.

All figures are from one 32-core virtual machine that had other load.

## Mapping the model

1. **Keep a worker's mapping between jobs.** Not built. It does nothing for a model that changes, and moves the unmapping to the start of the next call.
2. **Huge pages, by `MADV_COLLAPSE`.** Chosen. It works from Linux 6.1 even where shared memory gets no huge pages by default, and keeps no state.
   Ranges and mappings are aligned so that whole pages can be mapped. Older kernels run as before.

| 400 MB, ms | Small pages | Huge pages |
|---|---|---|
| Allocate | 391 | 34 |
| Touch in a worker | 64 | 2 |
| Unmap | 66 | 0.1 |
| Read `pagemap` | 11 | 1 |

The machine's host takes back free huge pages, and then the first touch costs as much as with small ones. So a changed model arrived in
0.26 to 0.5 s, against 0.4 to 0.5 s. Collapsing a whole run in one call was no faster than a page at a time on an idle machine. Beside 16 busy cores, 4 GB took 1.2 s against 2.7, since each call waits for every core.

## Loading Python objects

1. **Keep the whole loaded job if its bytes are the same.** Not built. A changed step number would lose it all, and the caller would still pickle.
   It is also unsound: marks cannot see a library's hidden state, or a `__setstate__` that reads a file.
2. **Keep only tables: large containers of atoms.** Chosen. They have no hidden state, so "the same objects in the same places" proves that one
   is unchanged, in the caller and in a worker. That takes 19 ms for 500,000 entries. Comparing the addresses as bytes took 23.

| Warm call on 8 workers, s | Before | After |
|---|---|---|
| A dict of 500,000 tuples | 1.39 | 0.24 |
| A frame with 500,000 strings | 0.54 | 0.15 |
| 1,000 arrays of 100 kB | 0.16 | 0.08 |
| 25,000 arrays of 4 kB | 1.51 | 0.43 |
| No model | 0.04 | 0.04 |

Finding tables needs `persistent_id`, which adds 1.2 µs to each captured array. A call with a large model that is no table, or a first call with one that is,
takes up to half as long again. Objects of the user's classes are still loaded for each job.

## Many small arrays

Their bytes must be hashed on every call, so keeping the arrays would save little. Packing 100 MB into one `bytes` took 100 ms, and into huge
pages 20. Now they are joined a block at a time, while it is hashed. Hashing is then bound by handing over the GIL: blocks of 256 KiB took
80 ms a GB on four threads and 170 on eight. Hashing each array in place was slower.

So a block is joined in C from a table of addresses, with one handover: 100 MB take 12 ms to join and hash, and took 19. Finding the block's pieces
with `np.searchsorted`, which hands the GIL over again, lost half of that gain, and more threads lost all of it. A long list or dict of arrays is also pickled
and marked by runs of like arrays, which C finds. The warm calls above went from 0.09 to 0.06 s, and from 0.43 to 0.18 s.

## Kernels

A kernel keeps the arrays that it was compiled with. If one lay in the job's mapping, the worker had to drop its caches or end, and numba
took 3 s on every call. Such arrays now travel as copies. numba compiles in only the address of an array over 1 MB, so that kernel lasts for one job.

## Caches that hold the job's objects

A cached plan that held a view of a captured buffer was kept. In the next job `fn` filled that job's buffer and the plan read the old one: 30 where the loop gave 60.

1. **Drop the cache if the job changed the buffer.** Not built. It misses a job that writes the same values, or restores them, and `scratch=` is not watched.
2. **Drop it if its entries hold anything of the job's that can change.** Chosen. They are searched only after new misses. The cost is that a
   plan around a captured array is built in each job, unless the array is read-only.

## Garbage

Collecting once loading had taken longer than the last collection failed: a collection's time includes freeing the garbage, so the interval
grew without end. A worker now collects when its heap in use has grown by a quarter.

## What may outlive a job

A kept cache was searched for the job's writable arrays. That missed a read-only view, an address kept as a number (NaN from freed memory, for 3.8e7), and
a function that fills a global once. No search of a cache's values can find an address, so the rule now looks at the function: if it can reach an array or a mutable
object, each copy of the job builds its own cache. A variable that was assigned during the job drops the job's caches too. The price is one more build in each call.

numba's cache on disk goes by the file, and workers run the text that was sent. Turning it off was right, but made each new worker compile. It now stays on where
the file is the text that was sent, and for a kernel that travels, where the file's stamp is the one that the caller's kernel has.

## Devito

| Problem | Cause | Cure | Gain by itself |
|---|---|---|---|
| A new worker in every call | The instance caches of Devito's compiler held the job's `Function`s. We had taken only large data from them. | Clear Devito's and SymPy's caches when a job ends | A warm call of two small shots: 3 to 6 s, to 0.28 s |
| One kernel compiled 7 times in two runs | Its cache is under `$TMPDIR`, and each worker has its own | Devito gets the node's | Compiled once |
| Operators built for every shot | State was restored before each long item | [One check](impure-functions.md#the-third-design-one-check-inside-the-jobs-tasks) | Built once a call, and once more for a replay |

With all three, `benchmarks/devito_fwi.py` (64 shots of 1.3 s, 8 workers of a quiet 32-core machine) is 3.7 and 4.4 times as fast as the loop in its first call, 4.7 and 6.4 in
its second, and 6.8 to 7.2 in the next two, in two runs. A third run, with nothing compiled yet, passed our limit of 90 s for the whole script. Before, 16 shots gave 1.1 and 1.8.
The limit is 8. Each worker builds three operators in each call, which takes 1.6 to 2.2 s, and in the second call one worker builds them again for its replay. Why that call once took 17.9 s is not known.

A trace of the workers showed nothing of ours in a later call: loading takes 0.01 s, a look 0.03 and unloading 0.14. In a plain process a new solver's operators take 2.0 to 2.7 s, whether or not
the caches have been cleared, and freezing the collector saves a tenth of that at most. Only keeping the solver between calls would remove it, and that is state which `fn` has changed.

Two runs beside much other work gave 3.8 and 4.0 times the loop in the second call, 4.8 and 5.1 in the third, and 6.7 in the one fourth. In the traced run the second call had its one replay and the third none,
and all workers ended within 2.3 s of each other. But a shot took 0.6 to 4.8 s, and the slow ones came on all workers at once, so those runs mostly measure the machine.

With `--cells 201 --shots 32` the aim was 6.5, and third and fourth calls are only 2.9 to 5.6 times as fast as the loop: 4.7 to 6.7 s in five runs. Stamps in each shot show the same cause.
A worker has four shots of 0.45 s, and its first takes 2.0, which bounds the gain at 4.3. `--build-first` follows the manual and runs one shot in the caller, so that the operators travel.
The same calls then take 2.6 to 4.5 s, a median of 7.1 times as fast (5.5 to 9.6; the loop's own time varied from 18 to 27 s). That is the script's gain, and the library is unchanged.
Ours is then about 0.4 s a call: the caller packs for 0.2 s, over half of it in the search for patches, while workers collect the last job's garbage, and then they load.

A wrong guess: `devito.tools` is not the package of that name, since a star import hides it, so the first cure cleared nothing.

## A tiny job

`map_reduce(abs, add, range(8))` was 8 maps and 7 merges, each a round trip between the node and a worker, and each worker loads the job first. The workers' profile is flat:
loading is 21% of their time, and below it no step is over 6% (applying settings, reading the generators' states, listing `$TMPDIR`, flushing files). One real wait was removed: every worker
asked its caller for environment variables, and now keeps them under a keyed digest. That left 11.5 to 12.3 ms on a quiet machine, against 9.6 to 13.1 at `874b21c`.

A trace of one call across all its processes showed what profiles had not. The caller takes 1.3 ms until it sends the job, a worker 1.4 ms for its first task (0.44 when its caches are hot), and the merges 2.5 to 5 ms.
And in a loop, the end of one call reached the node only 0.8 ms before the next call did, so its unloading stood in the way. The driver's loop had started a thread for a root that it already held, and then waited for the GIL while the woken caller packed the next job.

| Change | By itself |
|---|---|
| Storing numbers flat, so that the node adds them | Tried with arrays of one element: 16.5-18.4 ms for 13.5-13.7. Not built. |
| Finishing a waiting caller's job on the loop | The 10th and 30th percentiles went from 13.6 and 16.8 ms to 13.0 and 15.7, in alternating blocks on a very busy machine |
| Also freeing the nodes in that step | To 12.3 and 15.5. Both are kept. A submitted job still gets a thread, since its `op` and callbacks are the user's code. |
| Reading a small pickle from `BytesIO` | Our own reader was 6% of a worker's profile. Not timed by itself. |
| Keeping the settings unpickled | At most 0.1 ms, and a job could change what is kept. Not built. |

With these and [one task for all the merges](storing-results.md), the call takes 6.6 to 7.1 ms, alternating with 8.0 to 9.3 at `874b21c`
(`python -m benchmarks.one_machine --cases tiny --systems treefold`, three runs on a busy machine).
