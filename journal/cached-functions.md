# A cached function runs in each worker, and all must agree

**Problem.** A `functools` cache may hold a model, a library's set-up, a work folder for each process, or one output folder for all. At f0e4781, lists of words in the function's code decided which of the caller's entries travelled.
Six kinds of wrong answer were left: workers shared a work folder, outputs went astray, a set-up was skipped, a pickle altered a value, a thread drew for a fill, and a generator began anew.

| Option | Outcome |
|---|---|
| No entry travels (b040fc4) | An inversion [used its starting model in every iteration](bugs/cache-travelled-empty.md) |
| Entries travel unless the code has certain words (f0e4781) | The six above |
| More words, for temporary folders and clocks | [0 outputs of 40](bugs/cached-folder-in-tmpdir-was-shared.md) |
| Run again what looks like a set-up | It made the output volume again: [1 trace of 40](bugs/cached-set-up-of-a-library-was-skipped.md) |
| Run every call again, compare, and keep the worker's value | An object lost its identity: 0 for 4 |
| The same, and let it append to files | A header was written three times |
| **Run it again with all writes stopped, compare, and keep the caller's value unless it is a library's object** | Chosen. A prototype refused 26 of 67 tests of caches |

By that rule alone, a cached `load_model()` would read 2 GB in each of 9,600 workers. So an entry that holds a numpy array outside any library's object travels as captured data, and is not computed again.
What that call did to a library is then lost, as if the script had done it.

Workers' own entries are compared too, by digests that go with a task's result. A lone worker has nobody to differ from.
To run every fill twice would double a load or an upload, so only one that has made an empty folder and returns a path into it runs again.

An entry of the caller's that has no pickle was at first made again and not compared. Workers then missed a row that the script had added to a cached database: 28 for 25. Now its use is refused, even if only a lock in it lacks a pickle.

A cached file's position was in no mark, so each worker read on from its own: 1,476 for 2,016. Now it counts as a `BytesIO`'s does. That also refuses items that seek first, until they use `scratch=`.
To tell the two apart would take hooks on `seek` and `tell` and a look after each item, which was not built. A file inside a library's reader, such as an `.npz` file's, does not count unless that reader is an iterator.

**Cost.** Three alternating runs on four cores of a machine with a load of about 60 on 32. A call's time is the median of three.

| | f0e4781 | Now |
|---|---|---|
| A repeated call of 8 items on 3 workers, with a cached model of 200 MB (ms) | 81, 89, 37 | 63, 76, 43 |
| The same with a small cached dict, which workers make again (ms) | 23, 41, 30 | 34, 40, 34 |
| One fill of an `lru_cache` of integers (µs) | 18, 22, 22 | 38, 26, 34 |
| The same after `random.seed(item)` | 62, 63, 95 | 90, 105, 97 |
| One fill of `cachetools.cached`, with a tuple | 11, 10, 12 | 42, 35, 40 |
| The same with a list | 56, 49, 74 | 119, 92, 92 |

The script `cache_fills_are_slow` compared the rows of each pair. It has gone because it passes, but only since the plain fill has become slower.
A repeated call needs a tracer, so where `ptrace` is forbidden it is refused even in a script with no modules of its own.

## What only workers have cached

A loop keeps the first call's entry after a global has changed, and each call's workers compute a new one: 0 for 8. The manual's recipes for a GPU and for SuperLU rely on that, to follow each iteration's model.

The commit "Refuse a cached value that differs from an earlier call's" keeps workers' digests in the caller until `cache_clear()`, and the next commit takes it out.
Clearing an empty cache leaves no trace, so it first makes the cache count a miss, by a call whose keyword is no string. That also shows a clear through a method that was bound earlier.

It refused the script, and passed 87 of 88 tests of caches. The other demands that a worker's entry last for one job, and one whole program that changes a global between calls was refused too.
It was taken out because an inversion that follows the released recipe for a GPU would fail in its second iteration, and the kind would still be open:
it misses a value that has no pickle or holds an input, a cached property, a cache of a module that only workers import, and compiled kernels.

No better check can end it, since two requirements meet on one program. A cached function reads a global, only workers call it, and the script changes that global between calls.
As the recipe for a GPU, that must give 8, 16, 24, and it was a bug that `verify=` made it keep its first model. As `cache_that_workers_filled_is_forgotten`, it must give the first value or be refused.
Only the author's intent differs. The rule compares a worker with the caller and the other workers, and here the caller has no entry, so each call equals the loop in its place.
To refuse is a choice of the contract: every such inversion would need a `cache_clear()` that clears nothing.

It falls under condition A, and the contract now says so. The loop's 8 comes only from an entry that an item wrote and later items read. A fill is allowed because any item could make it again, which no longer holds once the global has changed.
