# A cache's entry lasts while all that it used is unchanged

[This design was removed](what-lasts-between-calls.md). Commit 9f12bb3f has it.

**Problem.** At e7ff702b a worker's caches ended with each call. That was the cure for [stale entries](cached-functions.md), but inversions repeat the call. A study timed these on six cores, in seconds an iteration:

| Program | Dask | e7ff702b |
|---|---|---|
| Devito's TTI inversion, with a cached solver | 4.9-6.7 | 16.3-19.2 |
| The same, with a solver that the caller builds | | 4.1-6.8 |
| That with `checkpoint=`, which got new workers for each call | | 10.7-13.6 |
| LSQR over cached SuperLU factors | 0.31-0.83 | 4.1-10.0 |

The report called the first "93% math", and advised more nodes.

## Options

Only the last was built. The others were judged from the older cases of caches and from the code.

| Option | Verdict |
|---|---|
| Keep every entry, as Dask does | A changed global gives the old value on warm workers, and the new one on others. |
| Keep the loaded job while its pickle is the same | The model changes in every call. |
| Stamp the function in the caller, as for kernels | It misses globals that an argument's methods read, and whatever `setup` or an item has assigned. |
| Hear of files by an audit hook | It misses h5py, segyio, SQLite and programs. |
| **At a miss, digest in the worker all that the call can reach, and let the tracer record the rest** | Chosen |

A job's caches still begin empty, so nothing else had to change. A miss gets a kept value only if a new worker would make the same.

| What is compared | How | Module |
|---|---|---|
| Code, arguments, globals, classes, `setup`, and earlier cached calls that returned None | One digest of what they reach. A large array is hashed once a job, and only for an entry that is worth it. | `build_inputs` |
| Files, listings and missing names | The tracer already follows a fill. A file is synced once, so that a later write through a map moves its times. | `build_sources` |
| Variables and settings | All of them, since C code and programs may read any | `build_sources` |
| What the value holds | Nothing that is loaded anew. Objects of the script's classes move to the next call's classes. An entry that holds another's value is valid only with that very value. | `build_parts` |
| `cache_clear()` | The caller's token for the cache changes. | `builds_kept` |

A call that gives plain data in under 10 ms of processor time and 0.1 s in all is not kept. That is only for speed: the older tests of caches also pass with the first limit at zero.

**What it costs.** A set-up with over 1,000 system calls leaves a filter on its worker. That passed opens for reading, and now has to stop at them, for the worker's life.

**Memory** needed no new rule. A node already counts an idle worker's private pages, ends it when a job needs the room or its caller goes, and gives it no other caller's task.

## What a value reads later

The first version followed only the build, and that was wrong. A kept reader with an inner `lru_cache` or a `jax.jit` read an HDF5 file when an item first used it, and kept the data after the file was rewritten: [4, 4, 4] for the loop's [4, 8, 12].
A memo in scratch space did the same, and so did plain data that was built from such a reader.

| Option | Verdict |
|---|---|
| Follow every read of the items that use a kept value | Not tried. It would stop every item at its opens, and rebuild a solver whenever a shot's file changed. |
| Empty the inner caches that we know | Not tried. Any other kind would stay stale. |
| **Keep only what has no way to read later** | Chosen |

A value is kept only if it consists of plain data, the user's objects, and objects of a few listed libraries, with no cache or function of the user's at any depth.
That the listed libraries keep nothing that they read later is a judgement. Their own lazy readers were tried against a changing file, and none was stale: a memory map or an open `HDFStore` holds a descriptor, so it is not kept, and nor was a store that an item opened.
But their objects can hold others. A cache in a record array gave [2, 2, 2] for [2, 4, 6], since only arrays of plain objects were walked. So did a memo of cachetools or toolz in a `Series` or in `np.vectorize`, and a lazy xarray in a `Series` that was scratch space.
Now every part, at any depth, must come from the listed libraries, the few that they build on, or the standard library.
A value that fails this also keeps the functions that use its cache from lasting. Nor does a function last that uses JAX, since it may get a trace that an item made. In scratch space, containers and the user's objects must hold the same objects as before the job, or nothing of that job is kept.
So closures, kernels, torch's networks and a subclass of a solver that makes its operators on first use are built in each call, as at e7ff702b. Devito's solvers still last, as does a user's object that holds an `Operator`.

A cached numba kernel was refused from the second call on, since it reaches generators of numba's compiler once that has run. Those no longer count as cached generators.

## Checkpoints

A worker that had read any data served no later call with a checkpoint. Now it does if all that it read is unchanged, and that counts for the later call too, since a kept entry never opens its file again.
So a save may depend on a file that only an earlier round read. To tell which reads a library has kept is not possible. A worker whose items wrote files is still replaced.

## The report

Workers time their cached calls, Devito's and numba's compilers, and the check of `fn`. They send the totals with their fills whenever those have grown by a twentieth. JAX's and torch's compiling still counts as math.

## Figures

`python -m benchmarks.devito_iterations --workers 2 --shots 2`, on three cores of a machine with a load of 45 and a quarter of its time stolen. Two runs met their time limits, so these are single calls, in seconds:

| | Loop | Dask | Cached solver | Captured solver | That with `checkpoint=` |
|---|---|---|---|---|---|
| First call | 13.1 | 16.5 | 26.1 | 25.7 | 60.7 |
| Second call | 2.9 | 1.4 | 2.0 | 2.2 | 3.4 |

The third calls took 3.6 s in the loop, 3.7 with the cached solver and 4.7 with the captured one. So the solver is no longer built again, with or without a checkpoint. But these do not meet the aims, which are half of Dask's overhead and 5% for a checkpoint.
They are too noisy to show where the rest goes. A checkpoint's worker stops at every `close` and every call that names a file, which is the first thing to measure. The old code was not timed beside the new.

In a separate run of one shot on one worker, four calls with changing models took 65, 1.8, 1.7 and 2.3 s. Of the last three, 0.06 to 0.15 s went to checking that the solver was still right.

On 32 idle cores, in three turns each, an iteration with the cached solver went from 11.8 s at `e7ff702b` to 1.89 at `caae00b2`. Dask took 1.63 and the math 1.31, so our overhead is 1.8 times Dask's, where the aim was half.
With `checkpoint=` it went from 8.5 to 2.81, for 1.77 without: 59% more, where the aim was 5%. [A later profile](what-an-iteration-costs.md) has the parts.

## Why a started program does not last

One of our cases starts `mpiexec -n 2` in a cached `setup`, feeds it shots by a pipe, and wants the same ranks in the next call. It fails: each call starts them again, for about 10 s under load.
The plan was to keep any program that has no file open for writing. We tried that test on the case's solver, and on a twin that writes its count of shots when its input ends.

| Program | Open for writing, between shots | Its output if the pipe is closed | If it is killed, as with an idle worker |
|---|---|---|---|
| The case's solver | Hydra's topology file, and MPICH's shared memory in both ranks | None | None |
| The twin | The same three | Written | Lost |

So the test refuses the sound solver. With MPI's files excused it keeps the twin, whose rows from calls that have returned would go with a worker that a node ends for its memory. No job would be left to fail.
Nothing shows the difference before the pipe is closed. A program may also read a file at its first request and keep that, which is [the stale reader](#what-a-value-reads-later) with no way to look inside.
To keep one would need the user's word on both points, and so a new option. `ranks_per_worker` keeps MPI's ranks between calls without that, since their code runs under the guards.

## Not built

- **A program that a cached call or `setup` has started** ends with each call, for the reasons above.
- **Ranks** have to [agree on each hit](ranks.md#cached-values-between-calls), since a fill may be collective.
- **Workers with GPUs** keep nothing, since no node counts a device's memory.
- **A kept value that `scratch=` does not list** is still hashed after each task, to see writes. Only its digest for the comparison between workers is reused.
- **A call that the caller has made too** is repeated and compared in each job, as before.
- The simulator has no part in this, since every decision is a worker's. The soak has no kept entries.
