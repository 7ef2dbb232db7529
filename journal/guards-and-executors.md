# One interface for the worker's guards, and an executor

Lasting caches need to know which of a worker's state may outlive a job. Groups of MPI ranks need a second way to run a task. Neither had a place.
The worker imported 21 guards and its loader 19 more, which imported the loader in turn. About 70 module-level variables in 25 files held their state, and only comments said for how long.

| Option | Outcome |
|---|---|
| Move the loader into `_guards` | It would have ended the upward imports in one move, and hidden that loading and checking are tangled. Not done. |
| Keep the variables, and mark each with a lifetime | The smallest change, but a guard would still be a module with an interface of its own. Not done. |
| A guard is an object with hooks, which the loader defines and calls | Chosen. The loader imports no guard. |

Most guards replace a function of Python's, such as `open`, and so have to find their state with no argument. That is why those which last are still one object each at a module's top level.

One order serves all hooks. It keeps the old nesting, but for the note of a job's log handlers, which only sets a flag.
Imports need two hooks, since the loader swaps the modules' globals between the guard that undoes an import's settings and the one that protects files.

The checks of one loaded copy, such as purity, have no module-level state, and each needs other parts of the task. They stay nested in `CheckedJob`.

`Executor` has what the worker used of `Runner`, and no more. The worker had reached through it into four guards.

Nothing was to change in behaviour. 354 tests of imports, caches, open files and builds passed unchanged.
`tests/test_imports.py` refuses a variable with no lifetime. It does not look into `functools.cache`, which here installs a hook once or keeps the value of a pure function.
