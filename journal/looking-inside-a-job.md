# Looking inside a job: a failed item, stacks, and a live page

People who came from Dask missed its dashboard. A failed shot gave a traceback with no variables, and a stuck one gave only its node.
None of this is on the critical path, so the rule was that looking must change nothing: no bits, no lifetimes, and no time that can be measured.

## Where `rerun` keeps a call's inputs

| Option | Why not, or why |
|---|---|
| Send the worker's locals | They hold 400 MB images, and much has no pickle. |
| A table of errors | Built-in exceptions take no weak references, so it would never shrink. |
| Only the last failure | It keeps a model after the user has dropped the error. A test already forbids that for a failed `Job`. |
| An attribute of the error | It would reach `vars(error)`, and every pickle. |
| **The note that names `rerun`** | A subclass of `str` that pickles as plain text. It lives exactly as long as the error. |

A blocking call's traceback holds `fn` anyway. The errors of `submit` and `imap` do not, so they hold `fn` weakly above 1 MiB. Holding it weakly at any size would lose every lambda that is written in the call.

Changes are found by a digest that is taken at the failure. A digest at `submit` would see more, and would cost every job a second pass over its model for a warning.
Persisted items are left out, since an error that held the `Persisted` would keep its values on the nodes.

## How stacks are read

| Option | Why not, or why |
|---|---|
| `faulthandler.register` | Its signal ends a `poll` or a `nanosleep` in compiled code, whatever the handler's flags. Looking could change an item's value. |
| A thread in each worker | It needs the GIL, which a stuck kernel may hold. Workers also avoid threads, since items fork. |
| A debugger, or py-spy's default | A traced worker already has a tracer. |
| **`py-spy dump --nonblocking`** | It only reads memory, and took 24 ms. The price is a package on each node, which can be installed after a job has stuck. |

These were judged, not built. The test has an item wait in `poll` with the GIL, and checks that it is shown and not woken.

A node answers a status question at once, and a root node pairs answers with questions by their order. So the question names a *look*, a thread reads the stacks, and the command asks again until they are there.
Each node reads all of its ten longest tasks, although ten are shown in all. A second round to choose them was not worth its code.

## The page

The server renders the page from `status --json`'s rows with Jinja, and a ten-line script swaps it in. So there is one place that escapes text, and no second copy of the tables' logic in JavaScript.
The token stays in the address. A cookie would go to every port of the host, which on a login node means other users' servers.

`status` knew how long a call took, but not where the time went. The caller now adds its report's first line to what it tells its witnesses.
That is the only part that costs anything while nobody watches. It takes 0.1 ms at one node and 63 ms at 1,000 fake ones, on the driver's loop, so after each the caller skips them for 200 times as long.

On two cores of a busy virtual machine, with two nodes, six runs each, alternately:

| Load | Neither page nor split | Both, with a viewer |
|---|---|---|
| One job of 300 items | 3.37 s (3.30-3.71) | 3.55 s (3.23-3.79) |
| 300 trivial calls | 9.11 s (8.15-9.71) | 9.25 s (7.97-9.62) |

The ranges overlap, and are too wide to show a few percent. Processor time says more: a look costs a node with 16 busy workers and 40 ended calls 0.2 ms, at most every 2 s.
At 1,000 nodes the server takes 27 ms for the page, of 175 kB, and 260 ms for the metrics.

Those 1,000 rows were made from the state of `benchmarks/fake_nodes` in mid-job, with invented memory figures, since fake nodes have no sockets. The grid took 17 rows of a 1,400-pixel window, and a dead rack and a band of costly shots stood out.
The server has not been run against 1,000 real nodes.
