# Live values, and items that return to their state

## The problem

LSQR over 24 operators, in seconds an iteration at `e7ff702b`, on six cores:

| Operators | Dask, pinned by hand | treefold | Why |
|---|---|---|---|
| PyLops' Kirchhoff, persisted | 0.21 to 0.29 | 1.1 to 5.2 | They moved between workers, and numba compiled each again: 90% of the time. |
| SuperLU's factors | 0.31 to 0.83 | 4.1 to 10.0 | `persist` refused them, and a cache lasted one call. |

## Who builds a lost value

| Option | Verdict |
|---|---|
| Track each value as a parcel that a worker holds, and repair it by a separate job | Not built. A value could run on only one worker, so that worker's death, eviction or other task would block the job, and each wait would need a remedy. |
| Send `build` with each reading call | Not built. It would be packed with that call's globals, so a rebuild after the model had changed would give another value. |
| **Each reading job carries the recipe's blocks, and a task builds what its worker lacks** | Chosen. Any worker can run any item, so losses, drains and evictions need no new protocol, and placement only changes speed. |

The recipe's blocks are saved and named once. They ride as the job's last buffers, so nodes have them cached and a new node gets them down the trees. The price is that they are pinned in each call, even if no value points into them.
The first build takes the same path as a rebuild: `persist` runs a job that only reads the values. A recipe stays loaded in the worker for as long as it has values, so handles and captured arrays stay valid. Its items come as answers and are copied, which is slow for items of many gigabytes.

A function in a value gets its globals from the call that reads it. The builder walks each value once, and names the user's code in it, so later calls send only those globals and not all that `build` used.

## The files that a build reads

Python's audit hook misses HDF5 and segyio, so the tracer notes the opens.

| Option | A first build that imports PyLops, on a machine with a load of 50 |
|---|---|
| The seccomp filter, for good | 50 s, of which the import took 47. Later tasks' `stat` calls took 1.4 ms each. |
| **Stop at every call, but only inside `setup` and items, and not in a library's import** | 26 s, of which the import took 23 |

A file is the same if its digest is, so a node's own copy passes. Over 256 MiB only its times are compared. A file that only a rebuild opens must be older than the `persist` call.

At first only opens outside `/dev` were noted. Values were then silently rebuilt from a changed file in `/dev/shm`, a changed listing or another file size. Now the tracer also notes what each `stat`, `access`, `readlink`, failed open and listing showed.
Imports list the script's folder, so any new output there would have refused a rebuild. Their caches are filled before the watch begins. A folder that changes during a build, before an import, can still cause that refusal.
Servers are not noted, nor the times of a file that was opened.

## Two wrong answers that became refusals

**A copy of the caller's object.** `op.station in muted` gave 1111 for the loop's 111, since the recipe and the reading job each load their own copy.

| Option | Verdict |
|---|---|
| Give the reading job the recipe's copy | Not built. A worker may have several builders, each with a copy, and the caller's object may have changed since. |
| Refuse only a call that brings the same object | Not built. A copy could still return in a result, or meet another series' copy in a `zip`. |
| **Refuse a value that holds any object with a token** | Chosen. It is checked after the build, and after each task, since a cached property can keep one. Classes, enums, modules, loggers and libraries' named objects exist once in a worker, so they pass. |

The price is that `partial(forward, shot)` and a captured operator are refused too, and that each task walks its values once more.

**Two models in one sum.** A cached property, a cache or a compiled kernel kept a global's old value, while a value that was rebuilt after a kill took the new one.
To refuse only values with such parts would be a guess, since any library may keep what a callback gave. So the caller digests all that the values' code reaches, as a checkpoint does, and refuses a call if that has changed.
This overturned the first rule, by which methods followed the globals as in a loop. A global that only `__init__` reads counts too. One with a computed name does not.

## What a value reads on first use

A cached property read a file, the file changed, and the worker was killed. The rebuilt value had the new content, where a loop's keeps the old.

| Option | Verdict |
|---|---|
| Trace every task over a value, and refuse a rebuild if any file that it read has changed | Not built. It slows every task, and an `fn` that reads each iteration's model from a file would fail after any loss. |
| Digest the cached fields after each task | Not built. A sparse matrix's or an operator's pickle shows how it has been used, so sound rebuilds would differ. |
| Refuse a cached result that has no pickle | Not built. Factors in a cached property are what live values are for. |
| **Digest each result as it is made, and let the caller compare it with the first. Trace the fill, and judge its files only if no digest shows all of it.** | Chosen. The digest also covers globals with computed names, servers and draws. |

A result is named by its item, its holder's class and number within the value, and its arguments. A digest does not look into objects that calls may have used, such as the value itself.
A fill of a trivial cache took 0.6 to 0.8 ms of the worker's processor time, and 2 to 3 ms in all, with a load of 130. The caller keeps about 100 bytes for each, until the release.

### What a library keeps by its own means

A `jax.jit` function read an HDF5 file as it was traced. After the file had changed and the worker was killed, it gave 5 for the loop's 2. No digest shows such state.

| Option | Verdict |
|---|---|
| Trace only a value's first task | Not built. A new shape makes `jax.jit` trace again in any later task. |
| Trace only rebuilt values, and ask for files older than the `persist` call | Not built. It is free until a fault, but then refuses every newer file, and misses one that has been removed. |
| Tell a library's read from `fn`'s by the stack | Not built. Compiled code leaves no frame, so it would be a guess that lets a value through. |
| Refuse a changed file at once, as for a global | Not built. A value that has been built once gives the loop's answer. |
| **Trace the items over any value that holds an unlisted library's object. Once a value has been built twice, refuse a read of a file that has not been the same for every task.** | Chosen. The list is that of [lasting caches](lasting-caches.md#what-a-value-reads-later). Fills that no digest shows now go by the same rule. |

A global with a computed name has no state to compare, since `globals()` gives all of a script's, and some always change. So it counts as a file that has changed.
A worker hears of each call of `globals`. For `eval`, and for `getattr` on a module of the user's, it is enough that the value's code names them.
The rule also closed a gap. A fill under `scratch=` left no digest, so one in a rebuilt value without `scratch=` had nothing to be compared with.

There are two prices. An `fn` that reads each iteration's model from one file is refused after a rebuild, unless `ignore_files=` lists it. And with Kirchhoff's operators the watch took a tenth of the workers' time, under load.
A server that a library asks on first use is still not noted, as for `build` itself.

## Writes

Each task marks its values once, after its items, and compares that with the last task's mark. That took 4 ms for a `LinearOperator` on the loaded machine, in a call of 180 ms. The kernel shows writes to the recipe's inputs, so a shared model is not hashed.
Trying values of many kinds found two holes. A generator advanced unseen, and an open output would have been emptied by a rebuild. Both are refused. After a failed task all the worker's values of that series go, since they may share what was written.

## Placement

Workers report the seconds that a map spent on lasting state. The driver keeps, by each item's content, its node, its worker and that time. It adds the spread of the item's later times, since a Kirchhoff operator compiles when first applied: 2 s, far longer than its build.

| Change | What it gains by itself |
|---|---|
| Owners and homes | With random batches of 12 from 24 cached items on two nodes of two workers, nine calls built 24 entries: each once. |
| Equal shares, in rows, at the first build | Otherwise the quickest worker keeps the most values for good. Rows let one task map several. |
| One item a task where state has to be built | In the simulator, overrun tasks had built 3 of a lost node's 16 values in vain. |
| A lost node's items are priced with their builds | They had all gone to one neighbour, for shares of 32 and 16 in every later call. Now 24 and 24. To lower the price of a piece instead changed nothing. |

Three rules keep placement from doing harm. State that all items share ties none, since over half of a call's items must have built something. An item that is built again where it was loses its place. An item returns to a node only if its build takes longer than a further partial does.
Shares are never evened out over many calls: a node that joins gets values only if that pays within one call.

## Plain values

A worker keeps a plain persisted value loaded if it holds a library's objects and none of the caller's, and is slow to unpickle or has a kernel. It is loaded from a private copy, up to 256 MiB a worker.
That copy also ends the restarts of workers that read PyLops' `AcousticWave2D`: 0.7 to 1.2 s a call in one worker, where it was 8.0 to 8.3. Something in the library had presumably kept the node's memory.

## Figures

`python -m benchmarks.lsqr OPERATOR --shots 6`, with three workers on three cores of an AMD EPYC. The machine had a load of 40 to 60, and its host took a fifth of the time or more, so these show little more than the order of magnitude.
They are milliseconds an iteration, of two calls: the medians and ranges of three runs in turn.

| Operators | The math | Dask | treefold | Overhead, as a share of Dask's |
|---|---|---|---|---|
| SuperLU | 319 (178 to 362) | 750 (323 to 971) | 605 (370 to 1,499) | 0.7. An earlier run, with values not yet in rows, gave 2.3. |
| Kirchhoff | 31 (24 to 34) | 303 (221 to 337) | 492 (410 to 799) | 1.7. With the filter for good, it was 6.9. |

The aim of half of Dask's overhead is missed. Nothing is built or compiled again, and what is left is mostly a call's fixed cost: on that machine a plain call of 12 trivial items took 139 ms, and one over live values about 145 ms beyond its math.
A job is still packed, loaded, checked and unloaded in each call. On 32 idle cores at `caae00b2`, an iteration took 0.48 s with Kirchhoff for Dask's 0.26, and 0.56 with SuperLU for 0.46. At `d5c67735`, with six workers, it was 0.36 for 0.20 and 0.49 for 0.39, of which the math took 0.02 and 0.18. All miss the aim of half of Dask's overhead.

## Under faults

About 170 of the simulator's seeds from 650,000,000 kept every promise. One soak of a minute ran, with seed 10000001 on three nodes and the same loaded cores. All four results had the right bits, and one was over live values through a repair.
It broke `no_hang` for three calls, two of which had no live values. Two nodes had kept restarting and were set aside for about 70 s, which left only the 250 MB node. That reading comes from the logs, and a soak of full size is still due.

## Not built

- Live values made from a `Persisted`, or in groups of ranks. Both are refused. The first needs the parents' parcels in each reading task.
- `treefold status` does not list live values. They show as their workers' memory.
- A node takes a warm worker's memory for reusable heap. With live values it is not, so a node that is nearly full stops a task and builds again, where it should have waited.

## When an item moves

An item moves only if its wait would take longer than its state took to build. It returns to a node only if that takes longer than to send a further partial.
