# Finding impure functions without slowing pure ones

All figures are from one shared 32-core virtual machine, with CPython 3.11.

## Writes to shared inputs

Inputs are private, writable mappings, since Cython refuses read-only ones. A written page shows in `/proc/self/pagemap`.
For a 2 GiB model that has been read, one look took 6.7 ms at a load of about 19 and 29 ms at about 28. `smaps_rollup` and
`numa_maps` were no faster (6.4 ms, and 31 to 34 ms).

| Policy, for 20 ms tasks that fault in a page, 2 GiB model | A task takes |
|---|---|
| Look after every task in which a page fault happened | 46 to 53 ms |
| Read-only arrays, and look for 2% of the time | 20.5 ms |
| Writable arrays, and also look when the worker's private memory changed | 20.5 ms |

Up to 128 MiB the first policy is used, and it misses nothing. Above that a worker starts with the second, under which numpy
refuses a write at once, and moves to the third if `fn` raises. The price is that a rare write by native code can be missed
near a job's end. A SIGSEGV handler would be exact and free, but not safe in Python; it was not tried.

## Small state

Refusing every change would refuse caches, scratch buffers and `np.random.seed(item)`. So a change only triggers a test:
compute a span again, and compare the bits. A large array counts as scratch space if `fn` wrote nearly all of its pages and
gives the same bits after it has been filled with garbage. The second condition matters: `np.maximum(model, i, out=model)`
gives the same bits when it is merely repeated.

## Reused results

A result is copied unless reference counts show that nothing else can reach it. Copying shared containers
level by level would unroll cycles, so they are deep-copied with one memo.

The checks for flush-to-zero and rounding are two float comparisons, 36 ns, and the state is reset only when they fail.

| ns an item | Plain loop | Pair by pair | Numbers in blocks of 64 |
|---|---|---|---|
| `i * i`, `operator.add` | 107 | 371 | 287 to 292 |
| floats, the user's own `op` | 162 | 500 | 327 to 348 |
| pairs of numbers, the user's own `op` | 187 | 1,415 | 583 to 848 |

Small mutable results, such as a list or a four-element array, still cost 1.1 to 1.6 µs each over a plain loop.

## Later: read-only inputs are watched by private memory too

Huge read-only inputs were first looked at only now and then, so a native write near a job's end could be missed. Workers now keep their
freed heap, which makes their private memory steady after the first spans, so the test "has private memory changed?" is cheap enough for them too.
