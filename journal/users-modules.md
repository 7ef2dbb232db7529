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
- A process that `fn` forks cannot ask for a global. That is unsolved; it raises. So does a module that replaces itself in `sys.modules`.

**Files.** An import that opens its log with `"w"` emptied it once a worker. An audit hook can only refuse, and can never be removed,
so `open` and `os` are wrapped while a user's module imports. Compiled code gets past that.

**Builds.** Equal version numbers hid different content, so a package's build is now the digest of its `RECORD`, less the scripts in `bin`.

## Size

The aim was to go from 4,022 lines to 3,000. The layer had 6,591 at `c5c4c5e`: `_ship` 3,505, `_worker` 1,923 and `_fold` 1,163. We expected rules to replace
mechanisms, and they did replace the switches by size. But four things are new (the trial of `op`, promotion, fetching, newer Pythons' hints), and every
program that 0.1.0 ran had to keep running with no option, which ruled out the short answer of refusing. Our estimate for cutting
fetching (250), exact iterators (120), lent objects (130), the finer tests of `fn` (100) and smaller things was still about 5,000, and each cut
brings back a wrong answer or a false error. A second set of 299 probes, written independently, added about 500 lines.

## Cost

A tiny job first went from 8.8 to 12.2 ms. A hot profile showed only 0.27 ms in a worker, which misled us: a worker that has just woken has cold
caches, and the same code took 0.69 ms, with 0.25 ms for each of three merges in a row. Most of that was making picklers, to digest `abs` and to
send an integer. Without those a merge takes 0.05 ms, and the job 8.4 ms (7.0-8.9) against 8.0 (6.8-8.5).

Finding overlaps cost most on many tiny arrays: a million took 24.9 s against 2.7. They now go inside the pickle unless any two overlap.
A million small objects are still 1.2 to 3.7 times slower than in 0.1.0.
