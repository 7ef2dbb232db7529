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
