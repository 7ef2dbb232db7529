# State lasts between calls only where the user has named it

**Problem.** At 9f12bb3f a worker [kept a cache's entry](lasting-caches.md) while a list of its inputs was unchanged. Independent model testers then showed about 30 programs with a silent wrong answer, most of them the first call's value. That commit has the design that lost.

## Cached functions

Two cures were built. A deletes the keeping. B keeps an entry only if a profile hook saw nothing but digested code and listed libraries, with no file, other cache, set-up, ranks or object of the user's.

| | 9f12bb3f | A: delete | B: a list of what is safe |
|---|---|---|---|
| Of the testers' 17 programs, pass | 0 | 17 | 17 |
| Of 10 new programs, pass | 5 | **10** | 5 |
| Lines of source | | **-1,181** | -278 |
| TTI inversion, unchanged | 1 (2.6 s) | **4.25** (3.6-4.8) | 1.04 (0.9-1.4) |
| with the solver captured | | 1.14 (0.9-1.4) | |
| with `live=True` | | 1.02 (0.9-1.2) | |
| LSQR over SuperLU, unchanged | 1 (5.6 s) | 0.99 (0.9-1.1) | 1.01 (0.9-1.2) |
| with `live=True` | | 0.13 (0.11-0.21) | |
| LSQR over Kirchhoff, unchanged | 1 (0.27 s) | 0.99 (0.7-1.2) | 0.98 (0.7-1.2) |
| with `live=True` | | 1.09 (0.9-1.8) | |

Times are median ratios of 6 alternating warm iterations, or 30 for Kirchhoff, with their ranges, on three workers of a busy machine.

**A won.** Keeping helped only one of the three inversions, and capturing recovers nearly all of that. B still gave five wrong answers: a cached wavefield in `scratch=` that resumed from the last call, a table that items complete, `sympy.assuming`, `np.datetime64("now")`, and `np.bmat` with globals' names.
Longer lists could stop the last three. The first two come from keeping scratch space, which TTI needs.

Keeping had hidden a hang. Under Open MPI, a repeated cached call made MPI's shared maps private, so a collective in it never ended. The group's folder is now exempt.

### The inversions again, as the manual now advises

Each has 8 shots on four workers, on four cores of a machine whose load was 23 to 53. These are seconds an iteration, as medians of three with their ranges, so small differences mean nothing.

| `python -m benchmarks.` | The math | Dask | treefold |
|---|---|---|---|
| `devito_iterations`, live | 3.01 (2.43-3.11) | 4.24 (3.28-4.51) | 3.55 (3.44-3.60) |
| The same, captured | | | 4.13 (3.99-5.00) |
| `lsqr superlu`, live | 0.15 (0.12-0.19) | 0.28 (0.27-0.29) | 0.35 (0.34-0.35) |
| `lsqr kirchhoff`, live | 0.013 | 0.117 (0.113-0.122) | 0.260 (0.259-0.272) |

Both LSQRs are still behind Dask, as [before](live-values.md#figures). The old code was not timed beside the new.

## Kernels, traces and `setup`

No job can undo what `setup` did, or empty every compiler's cache. So a change to such code, or to a value that it reaches, counts as an edit to a module, and gets new workers. The testers' 7 programs went from none passing to all, and 12 new ones from 3 to 12.
Stamps are compared for each object, so forward and adjoint calls share their workers. A torch class that reads a changing global goes from 0.04 s a call to 1.9.

The first version had these faults, which testers found within minutes:

| Fault | Cure |
|---|---|
| Its stamp copied all that it reached, even a map of 64 GB | It takes a checkpoint's digests, which also give the changed global's name for the report. |
| `import torch` in the script rebuilt all live values in each iteration, if any method read the model | Classes count only once a job needs JAX or torch, or a worker has imported one. |
| The same `setup` was refused over live values once a field in its reach had changed | It is compared by name there, as before. The change gets new workers, which build the values after the first `setup`. |
| It missed environment variables, the working folder, `scratch=True`, and a tensor in `scratch=` | They count. |
| A class that one call named and the next fetched in mid-job kept its trace | Known classes that may come late are stamped ahead. Any other that has changed raises `InputChanged`, if its job needs a compiler. To refuse it whenever a worker had one failed a sound sweep of `submit` calls. |

**What it does not do.** The compilers are still a list. A class that comes unforeseen in mid-job can meet an old trace, if the job reaches JAX or torch only through a library that does not declare it. Live values go with their workers, since nothing shows which of them a trace has touched. A read-only map of under 8 GiB that lasting code names is hashed whole, because its times need not show a write through another map.

## Older faults that remain

These were weighed by reading, and nothing was built unless the row says so.

| Fault | Why it remains |
|---|---|
| A library's own cache outlives a file that compiled code or `os.open` read, or that was missing | Only the tracer sees such reads, and a pure `fn` must not pay for one. New workers for every call [were 12 times slower](bugs/librarys-cache-outlived-its-file.md), and would end all live values. |
| The user's compiled code chooses its instructions by the processor | Builds that differ now [sit out](bugs/nodes-mixed-builds-on-their-own-disks.md), which covers `-march=native` on each node. One build that chooses as it runs, and two models of GPU, need hardware that we lack. |
| Libraries in the system's folders are not compared | Nodes of two distributions differ in all of them, so a comparison would end every such cluster. |
| A file that `build` only overwrites with h5py counts as its input, so the rebuild is refused | Tried: let a file pass if it is emptied with no read since its first open. The tracer has no names for `read`, `fstat` and `close`, so it cannot tell. |
