# `verify=` hung in its fork

**Found by** an independent model tester, at 9a075dc2. All four cases worked at 90993cce.

**How it showed, and why.** The fork was the first cure for [erased work](verify-erased-other-threads-work.md).

| Case | Cause |
|---|---|
| The caller hung inside `os.fork()`, beyond the reach of `timeout=` | Another thread was in a BLAS product. OpenBLAS's handler for forks probably waits for its pool. |
| Zarr with Dask, JAX or polars never ended | The fork lacked the pool's threads. That was guessed from what its threads waited for, and Zarr's event loop looked alive. |
| A write to a SQLite file in WAL mode waited out its timeout | The fork had SQLite's memory of the caller's descriptors, which had been made read-only. |
| A `scratch=` tensor in shared memory was overwritten | A fork shares such memory. |

A fork is a true copy only of a process without threads, locks, devices or shared memory, and nothing tells a hung one from a slow one. Where it failed, the items ran in the caller and left their caches filled, so on a GPU the first model would have been kept.

**Fix.** The items are mapped in the caller again, and only what is known to be theirs is taken back (`_call/tidying`).

- What the rules forbid `fn` to change is never written to. That alone keeps the results that were erased.
- A cache or a cached property is put back if its function ran in the verifying thread. So is an array or a library's object that `scratch=` itself lists.
- Other scratch space and the global generators are put back only if no other thread of the program, and no callback, has run meanwhile (`_python/company`). Each thread's processor clock shows that. Otherwise they stay as a loop would leave them.
- Calls that have `scratch=` verify one at a time, since two threads got a false `EnvironmentMismatch` from one array.

**Not taken,** on reasoning alone. Leaving everything as a loop would: a cached loader would keep its first model, where it follows each call without `verify=`, and an item's seed would repeat the caller's draws. A deep copy in the same process: it would share imported modules and torch's generator, and copying libraries' objects by their pickles would hide the losses that `verify=` is there to find.

**Not covered.** A library's own thread does not count unless it is in the user's code as the verifying begins or ends. If it calls that code in between, and writes to scratch space or draws from a global generator, that is undone. Under a debugger, caches count as other scratch space does.

**Cost.** If the job has caches, the verified items run under a trace function that sees each call. Not measured.

**Test.** `tests/usercode/test_verify_beside_threads.py`.
