# How far the worker's half of the source can shrink

## The problem

`_worker/`, `_ops/`, `_libraries/` and `_tracing/` had 13,200 lines, and the aim was 2,800 fewer. No program was to become silently wrong, no ordinary one was
to be refused, and one that follows the manual of f0e4781 was to keep working. `LoadedJob` had 48 fields and 37 methods, and checks were called from four files.

**The aim was missed: the cut took out 202 lines, and the two other changes added 207.** The estimate of 2,800 came from a review that also dropped
documented features and the tracer. Nearly every line left serves a row of the manual, or stops a wrong answer that someone has reproduced.
A search for repeated runs of four lines found one that was logic, in the table of libraries, and a search for unused names found only methods that are called by name.

| Change | Commit | Lines |
|---|---|---|
| Split `LoadedJob`, `Runner` and `Worker`. Each check is a context manager. | 6fad14a2 | +183, much of it imports and headers |
| No audit hook where a tracer does the work | 4d846c12 | +24 |
| Four refusals, the rules' leftovers, and twins | 45350832 | -202 |

## Audit hooks

The first plan was one hook that dispatches by event. It was written and dropped, since a measurement showed that the cost lies in having any: each `id()`
then calls Python. Every worker that had imported a module of the user's had one. The tracer now refuses the same writes, so the hook is added only on a node
that runs unguarded, for a thread or fork that outlives its import, and when a module that only workers import has meant to write a file anew.
A worker that starts a program wraps `Popen` instead. A worker with a checkpoint, or without the caller's working folder, still has hooks.

CPU seconds of one worker for 5,000 `copy.deepcopy`s of a small dict inside `fn`, in three alternating runs on a busy machine:

| `fn` calls a function of | Before | After |
|---|---|---|
| The script | 0.116, 0.128, 0.120 | 0.127, 0.129, 0.153 |
| A module | 0.290, 0.304, 0.332 | 0.123, 0.130, 0.127 |

Python that gets past `open`, as `np.savetxt` does, is now held to the rule for compiled code. So an import may fill a file that is empty, or empty one with a lock's name.

## Cut

| Candidate | Reason |
|---|---|
| Up to 32 more calls of a cached function, to excuse its draws from an item's seed | It was a sample that let a value through, and a slow fill that picks one of a few values could pass it. The manual already said to call such a function before the job. |
| Reading a caller's bytecode to excuse a [shim](bugs/guarded-shim-was-refused.md) | It is a patch, which the manual sends to `setup=`. |
| Finding which parts of its holder a `__setstate__` reads | Any change to that global is refused. |
| Searching an exit handler's objects for the file that it writes | Any open output or transaction counts. |
| Noting whether a worker's own import changed a setting | Any such import now binds the worker to its call. |
| Five walks of a class's bases in the table, seven readers of descriptors, two lists of leaves, two searches for SQLite connections, and a protocol with one class | Twins |

One more twin was a bug. The logs had their own reader of a module's globals, so a worker's first record fetched every global of the script, and a fork's records were lost.

## Kept

Lines are what would go, roughly.

| Candidate | Lines | Without it |
|---|---|---|
| Going on with interrupted system calls | 190 | A write to a pipe is cut short when a child ends, with no error. The contract allows that, but the release promises otherwise. |
| The builds that a child Python imports | 80 | Nodes mix builds silently. The contract allows that too. |
| Python's own looks at the working folder, beside the tracer's | 200 | Every node that lacks the folder must be traced. The tracer also cannot tell an import's look, or a glob's pattern. |
| Audit events for h5py and segyio | 55 | Such a node is not traced, so an `fn` that catches the error takes the file for missing. |
| Skipping what the caller's import has done to files | 250 | A module that opens a log with `"w"` is refused. |
| The import's audit hook altogether | 50 | Under `--no-guard`, `np.savetxt` at a module's top level empties results. |
| numba's generators | 190 | Unseeded draws in a kernel follow the schedule. |
| Compiling a kernel or tracing a JAX function again | 200 | Either stale kernels pass, or each one that the caller has run is refused. |
| Measuring rounding and overflow in the trial of `op` | 200 | Either sound float ops are refused, or overflows pass. |
| Proofs of `op` | 340 | Nodes cannot add tuples and dicts of arrays without a worker. |
| Giving an `op` that compares objects the originals | 230 | A documented rule ends, silently. |
| Programs on a pipe, Fortran's units, C's exit handlers | 220 | Documented outputs are lost. |
| Stand-ins for patched functions | 80 | Any patch in the caller refuses every job, used or not. |
| Thread counts for programs, cffi, absl's flags | 150 | Documented features end. |
| Reading netCDF's C structures | 70 | [A renamed file's dataset reads the new file](bugs/xarray-handles-were-told-apart-by-guess.md). |
| FITS, tar and xarray objects that a read changes | 80 | Ordinary readers are refused. |
| Mapping items again before a refusal suggests `scratch=` | 15 | The message recommends a wrong answer. |
| A copy of a global for a half-imported module, and ending a loser's forks | 30 | The schedule or a fault decides whether a job fails. |

Even all of these come to 2,630 lines.
