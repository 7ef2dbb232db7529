# A module that only workers import binds its worker to one call

**Problem.** The caller has no values for such a module, so it stayed in its worker from call to call. Old and new workers then held different values, a failed call's writes reached the next one,
and a second import repeated its changes to libraries. The bookkeeping of which job owned which module had five further bugs.

| Option | Outcome |
|---|---|
| Import again, or replace the worker, when what the import read has changed | [Three cures failed](bugs/new-worker-imported-another-value.md) |
| Send modules by value | Of 18 ordinary modules, four were silently wrong and seven failed. What an import does to a library lies in no namespace |
| The caller imports it | Passed 93 of 101 tests. But the import would run in another thread, after the job's settings were taken |
| A new worker for every call | A repeated call of 8 items went from 0.03 to 0.07 s, with scipy from 0.04 to 1.35, and with numba from 0.04 to 2.92. From a zygote that has the library, scipy took 0.09 and numba 2.06 |
| Only a worker that imports such a module ends with its call | By itself, one job mixed two imports' values, 996 to 4 |
| That, and each import must equal the first | Chosen. It ended two kinds of wrong answer and the five bugs |

The caller keeps the first import's digests for as long as it lives, by the module's file and text, since a loop would have kept that import. The prototype compared only plain data, which passes over
a `datetime` or a frame. Now all globals and class attributes are compared, with the digests of checkpoints. Modules that build objects of Devito, torch, JAX, numba, pandas and pydantic agreed from one import to the next.
A refused import fails its task even if `fn` catches the error, since `try: import` would otherwise pick a fallback silently.

**Cost.** Each such call starts new workers, in 0.15 to 3 s, and a node asks the driver once for each module. A global that holds the time, a host's name or an unfilled array is refused.
A value that cannot be pickled is compared by its type alone, and a fork's import is not compared. Importing the module in the script avoids all of it.
