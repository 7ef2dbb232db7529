# Users' modules: ship the files, then lay the caller's state over the import

**Problem.** A worker must run what the caller's process would, on nodes with no shared disk. An import is not enough:
the caller may have assigned `config.SCALE = 3`, patched a function, or edited a file without reloading it.

**Options.** Only the last was built.

- Ship the files alone. Every value assigned at run time is silently lost.
- Pickle the modules by value. A module with a lock or a `ctypes` library fails, and what its import does to libraries is lost.
- Both. The worker imports the shipped files. Each global, class attribute and function body that reachable code names is
  then laid over the import, and taken off again when another job's turn comes. A global that cannot be pickled stays as
  the import made it, after a comparison of its plain parts.

A warm `pack` of a tiny job takes 0.15 ms with a script's function and 0.30 ms with a module's. Loading it, folding one
item and unloading take 0.22 to 0.34 ms. Workers are replaced only when a file that was sent before has changed.

**Caches.** Clearing `functools.cache` for every job is safe, but rebuilds a Devito operator each time. Keeping it always
serves values computed from old globals. It is kept while a digest of what the function can reach stays the same. A
`cache_clear()` in the driver leaves no trace in an empty cache, so that method is wrapped to count its calls.

**What failed.**

- Keeping the cache gained nothing at first: 64 small Devito shots took 0.9 to 1.0 s on every call. Devito keeps the
  `ImportError` for mpi4py. Its traceback kept our loading frames, they kept the model mapped, and so each worker was
  retired. With finished frames cleared, later calls take 0.13 to 0.33 s.
- `mmap.close()` was trusted to refuse while an array used the memory. `np.ndarray(buffer=...)` keeps a reference but no
  buffer, so it succeeded under a live array. The reference count decides now.
- Copies break identity. `@np.errstate(...)` on a script's function failed on a copy of numpy's "unspecified" marker. Such
  markers now travel by name, and an object that both `fn` and the items hold travels once.
- tblib skips `__init__`, which left a `UnicodeDecodeError` with an empty message. cloudpickle 3.1.3 drops the file names of
  code, and so the source lines of tracebacks; code is marshalled instead.
- `list(items)` gave a wrong sum for segyio's traces, whose iterator refills its buffers. Copying every item would double
  the memory of all other iterators, so the first ones are copied on trial. Reading a million small dicts takes 0.3 s.

## The second design: a module holds the caller's value or nothing

Everything above describes release 0.1.0. Its overlay covered the names that bytecode mentions, so any other global quietly kept the
import's value: `getattr(config, name)` gave 50 for 100. Each further pattern that it recognised shipped more. A mention of `import_module`
sent a whole folder, secrets included.

| Option | Why not |
|---|---|
| Send every global of every module of the user's | Sends passwords and unrelated gigabytes. Not built. |
| Send what is mentioned, and raise for the rest | About 250 lines fewer. But it refuses programs that 0.1.0 ran, where the import's value was right. Not built. |
| Send what is mentioned, empty the module, and fetch the rest on first use | Chosen. The bytecode scan is now only a prefetch, so its mistakes cost a round trip. |

A miss is caught by the module's `__getattr__`, and for `eval` and `globals()` by a `__builtins__` with `__missing__`. That turns off the
interpreter's cache of globals, so only functions that may need it get one. Under `submit` the caller goes on, so the
globals are frozen first, and an unnamed one of over 1 MiB raises instead of being copied.

**What failed.**

- A read of `module.__dict__` must fetch everything, but `dataclasses`, numba and `inspect.findsource` read it for no value. With
  `cache=True`, numba did so in mid-compile; the fetch loaded a second kernel that called the first, and numba reported "unsupported recursion".
- A function can be called while its own job loads, as the target of a `__reduce__`. It now has the import's globals until the job's have come.
- Holding our lock during an import hung a module that waits for a thread of its own.
- A process that `fn` forks cannot ask for a global, and `getattr(config, name, 0)` quietly gave 0 there. Fetching every module before a fork would send
  secrets. So the worker fetches only what `globals()` would, and the names of the rest, and the child raises by name.
- A module that replaces itself in `sys.modules` cannot be emptied and filled. Its replacement travels by value, and is put there for the job.
- A function is a copy in a worker, but an enum's values and pydantic's validator held the import's. Patching the import's function would keep its identity,
  and so also JAX's traces of it under an earlier job's globals; that was not built. Instead a member that a library made travels if it holds a function or a sentinel.

**Files.** An import that opens its log with `"w"` emptied it once a worker. An audit hook can only refuse, and can never be removed,
so `open` and `os` are wrapped while a user's module imports. Compiled code gets past that.

**Builds.** Equal version numbers hid different content, so a package's build is now the digest of its `RECORD`, less the scripts in `bin`.

## Size

The aim was to go from 4,022 lines to 3,000. `_ship`, `_fold` and `_worker` had 6,598 at `b4e9fce`. To learn what a smaller layer costs, we built one of
4,016 lines, `66db248`, and reverted it. **The larger design stays**, because the smaller one gives wrong answers with no error, and refuses working programs.

In the smaller design a worker does not import a module that the caller has loaded. Its functions and classes travel by value, as a script's do, and each job
gets new ones. One snapshot serves iterators and `submit`, and one audit after the job is the only test of `fn`. That gave 4,558 lines, a state that was
measured but not committed. The other 542 came from removing features one by one.

| On Python 3.11 | `b4e9fce` | New design | With the cuts, `66db248` |
|---|---|---|---|
| Lines | 6,598 | 4,558 | 4,016 |
| Failures in `tests/answers`, `tests/usercode` and `tests/test_contract.py`, of 2,393 | 0 | 32 | 88 |
| Failures in 73 whole programs | 0 | 0, and one that is flaky at `b4e9fce` too | 3 false errors |
| 12 new programs aimed at the smaller design: wrong answers, false errors | 0, 0 | 4, 6 | 3, 6 |
| A warm tiny job in ms, three medians of nine | 10.9, 11.8, 12.5 | | 13.1, 11.3, 13.2 |
| A sum of a million numbers on four workers | 0.14 s | | 0.43 s |

The times are from ten cores of a busy AMD EPYC, so the tiny job's differ by no more than noise
(`python -m benchmarks.one_machine --cases tiny --systems treefold --runs 9`).

Of the 88 failures, 12 are one wrong answer, 2 are guards that no longer act, and 25 are false errors. In 24 `fn` is called again though it changes nothing,
in 8 an error has another type or text, and 15 are about time or memory. Only 2 are bound to a removed mechanism. One more test file needed a removed helper.

| Mechanism removed or replaced | Lines saved | What broke |
|---|---|---|
| Import and overlay, the catalogue of files and kept caches, by modules that travel by value | 1,112 | **Wrong:** an import's patch to a library is lost (66 for 198), and an array over a `bytearray` is a copy (0 for 66). False errors: pandas accessors, codecs, numba overloads, `__init_subclass__`, metaclasses with state, and files removed during a job. A captured lock is copied. Every job compiles its kernels again. |
| The iterators' spool and the search for page sizes, by one snapshot and one survey | 324 | A few large items make every page tiny. An iterator's arrays are copied in memory, and a model may recur in each page. |
| Tests of `fn` during the job, by the audit alone | 367 | **Wrong:** a dependence that begins at item 2,501 of 4,000 is missed. |
| Lent objects, and folding numbers in blocks | 125 | **Wrong:** `op` gets a copy of a sentinel that has an attribute. Sums of numbers take two to three times as long. |
| Shortcuts in pickling and packing | 112 | More copies of large pickles. |
| Fetching, by sending a whole module when code names `getattr` or the like | 80 | `import_module` with a computed name is refused. Unused globals travel, secrets included. |
| Taking what cannot be pickled from the import | 67 | A module with a `ctypes` library, an open file or a connection is refused. |
| The proof that a container is private, by a copy | 73 | Every result but a plain array is copied. |
| The trial of `op` on a large pair, and the sketch of `initial` | 60 | No test here. Up to eight large values are kept, and `initial` is sent whole. |
| Counting seedings | 45 | An `fn` that seeds a global generator is audited, so some items are mapped again. |
| Gathering sparse views | 33 | No test here. A column travels with its whole matrix. |
| Limiting pools that `fn` loads, and comparing the builds of dependencies | 30 | The serial call may use more threads than a worker. |
| An exception's outline, and names inside partials | 27 | Some exceptions, `RecursionError` among them, become `RemoteError`. |
| The trial's test for overflow | 25 | No test here. A narrow integer type that overflows only on later items goes unnoticed. |
| Hashing only written pages, and other shortcuts | 102 | Each worker hashes all of a model. |

**Nothing could be kept at no cost.** These shortcuts in the larger design look like duplicates, so each was timed with and without:

| Shortcut | Times as long without it |
|---|---|
| `iterators._Arrays`, on 20,000 refilled traces | 1.7 |
| `variables._plain_parts` | 2.2 for a dict with text keys, 1.0 for a dict of tuples, 0.4 for a list of floats |
| Tiny arrays inside a result's pickle; `any_overlap`'s first test | 1.7; 2.1 |
| Numbers in blocks; `_is_fresh`; small arrays not added in place | 2.0; 1.5; 1.4 |

The trial did find faults in the larger design, since it treats modules as that treats scripts. A script's nested function that calls itself lost its
globals, and a script's class ran its base's `__init_subclass__` again, which lacked its keywords and entered the class twice in a registry. Both are mended:
the user's hook is not run, as its effects travel. One that calls a `register_...` function still is, since a library's registry does not travel.

## Cost

A tiny job first went from 8.8 to 12.2 ms. A hot profile showed only 0.27 ms in a worker, which misled us: a worker that has just woken has cold
caches, and the same code took 0.69 ms, with 0.25 ms for each of three merges in a row. Most of that was making picklers, to digest `abs` and to
send an integer. Without those a merge takes 0.05 ms, and the job 8.4 ms (7.0-8.9) against 8.0 (6.8-8.5).

Finding overlaps cost most on many tiny arrays: a million took 24.9 s against 2.7. They now go inside the pickle unless any two overlap.
A million small objects are still 1.2 to 3.7 times slower than in 0.1.0.
