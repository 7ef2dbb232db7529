# Ranks that behave as under `mpiexec`

## Listeners

`ss -lntp` during a job of two ranks, in a namespace with one outer address:

| MPI | Tried | Beyond loopback |
|---|---|---|
| MPICH 5.0 | `HYDRA_IFACE=lo`, `UCX_TLS=self,sm` | `mpiexec`, on `0.0.0.0` |
| MPICH 5.0 with libfabric | Nothing | `mpiexec` and each rank |
| | `FI_PROVIDER=shm`, or its interfaces set to `lo` | `mpiexec` |
| Open MPI 4.1 | Nothing | `mpiexec` and each rank, on IPv4 and IPv6 |
| | `oob_tcp_if_include=lo`, `btl=self,vader` | `mpiexec`, on both |
| | `oob=^tcp` | It does not start. |
| | `btl=self,vader,sm`, to suit version 5 too | It does not start: 4.1 refuses the name `sm`. |
| Both | The variables, and a preloaded `bind` | None |

So variables suffice for ranks, and for neither `mpiexec`. Two other ways were rejected by reasoning.
A network namespace needs rights that many sites withhold, and Open MPI's ranks, which run users' code and need the network, reach `mpiexec` by TCP.
To take its sockets with `pidfd_getfd` and bind them to a device would leave them open while it starts.

The library is `_native/loopback.c`, and is built as a second extension. The variables for Intel MPI are untested.

## A world of one

Under `mpiexec` each rank runs the whole script. Here the caller runs it, as rank 0 of 1.

**Cached entries.** To send none would silently lose a change that the caller had made to one. To send all but those whose code names mpi4py would let through a slab that a library has cut.
So if the caller has started MPI, every entry is treated as those without arrays already were: each rank makes the call again, and another value is refused.

**Variables.** Nothing in the number 0 shows that it is a rank.

| Option | Why not |
|---|---|
| Refuse a global that the ranks' own imports set differently | It misses scripts, closures and objects, and refuses a module's `time.time()` or generator, whose one value rightly travels. |
| Patch mpi4py to notice the question | Modules ask before treefold is imported, and a trial of one shot asks rightly. |
| Refuse every caller that has started MPI | The manual's own example does. |

`_python/by_rank` follows assignments in the user's files from a communicator's rank or size. A collective's result counts as clean. The call is refused if such a variable travels.
It only refuses, but it is a guess: it misses what a library has asked for, which still gives every rank the caller's value.
It later came to follow an `if rank == 0:` that changes an earlier value. To follow a rank into a function's parameters was built and undone: an independent model tester showed that one `ceil_div(100, comm.size)` got all that helper's results refused, and `Grid(100)` beside `Grid(100 // comm.size)` too. So a rank that reaches a closure only through a parameter is still missed.
No rule can be whole: after `mine = library.rank()` the process is just as after `mine = 0`.
To catch the question as it is asked, and blame the user's line, would refuse `observed = forward(true_model)`, since a solver asks too.

A Devito `Function` that the caller had made under `DEVITO_MPI=1` gave 384 for 192, since its pickle leaves the communicator out. So a library's object that holds a communicator of the caller's making is refused too.

A module that only `fn` imports keeps each rank's own values, so that is a remedy. Its imports are compared only among ranks of the same number.
