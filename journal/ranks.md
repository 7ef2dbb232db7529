# Groups of MPI ranks

A production 3-D shot does not fit one process. At e7ff702b it could not run at all: ranks that were given as items never met, and one call for each shot, joined by MPI's ports, took 4.0-5.5 s a shot on an idle cluster.
A group's first Devito shot takes 3.4-4.1 s and a warm one 0.11-0.17, so groups have to stay.

## Starting the ranks

A prototype started four warm ranks on two hosts in each of three ways.

| Way | MPICH 5.0.3 | Open MPI 4.1; 5.0 |
|---|---|---|
| A PMI-1 server of our own | 0.19-0.52 s | Silently a world of one |
| **The site's `mpiexec`** | 0.24-0.35 s | 0.6-1.3; 1.4-1.8 s |
| MPI's ports | 0.6-0.9 s; two ranks hung under UCX | Needs `ompi-server`; `MPI_ERR_INTERN` |

`mpiexec` starts only placeholders. Each hands its variables, and MPICH's descriptor, to the group's leader, which forks the real rank.
Ranks that `mpiexec` itself starts were not built: both MPIs move their children out of the process group, so the node's pause for memory would miss them, and each would import numpy and treefold anew.
The price is that a site's wrapper cannot preload a library into the ranks.

## One worker, as the node sees it

| Option | Verdict |
|---|---|
| Rank 0 is the node's worker, with an executor that drives the others | Not built. It would have to pass on their questions while it sits in a collective, and its guards would see `mpiexec` as a program of `fn`'s. |
| **A leader without user code, and an ordinary `Worker` for each rank** | Guards, leases, logging and persisted values needed no change. The scheduler got one rule: a merge starts no further group. |

Rank 0 has the position that the node reads, and writes its value straight into the node's memory. The ranks meet before and after `fn`, so that none is in an item unless rank 0 is.
The leader copies the lease to the others, and holds rank 0's value until all have passed their checks.

**A task maps one item.** A worker stops early for several reasons that are its own, and ranks that disagreed would hang. A trivial item so costs about 9 ms of processor time in each rank and 1 ms in the leader, on a host that was stealing half of it.

## Cached values between calls

A cached call may be collective, so a group hangs if only some ranks take a kept value. Two shots of 40³ cells on two ranks took 7.4-9.6 s a call while ranks kept nothing, and 2.0 once they did.

| Option | Verdict |
|---|---|
| A collective vote at each miss | Not built. It hangs if only rank 0 calls the function. |
| **The first rank to miss decides, through the leader** | A later rank that lacks the value is not answered. The group retires, and a new one runs the task. |

MPI's own sockets first made every fill look as if it might read from a server. Those that are open once MPI has started now count as the worker's.

## What went wrong

| Found | Cure |
|---|---|
| MPICH's `Abort` returns, and leaves the kill to `mpiexec`, which knows only the placeholder. The item went on to its end. | `MPIR_CVAR_COREDUMP_ON_ABORT` |
| Each killed MPICH group left a file in `/dev/shm`. | Ranks unlink it once all have mapped it. Open MPI's files lie in the group's temporary folder. |
| A rank that had run a program took `mpiexec` and its fellows for programs that it had left. | Each rank marks its own descendants. |
| Devito's `mpi` setting does not travel, so every rank computed the whole grid. The refusal of rank 1's value caught it. | It travels to ranks only, and is part of the group's environment. |
| Ranks that spin hid one that hung, for ten minutes or more. | A group works only while each rank does. |

MPICH changes its collectives after five uses of a communicator, which might give a warm group other bits than a new one. With 5 and 8 ranks on four cores it did not.
The algorithms are pinned all the same. No test has shown a difference without that.

## Cores

Three items that each ran Open MPI's `mpiexec -n 2` all bound to cores 0 and 1: 32-34 s, for 10-14 unbound. Workers now turn its binding off by default, so such ranks keep the worker's cores.

A busy group claims cores by binding abstract sockets. A table in the node would put two nodes of one machine on the same cores. Containers with a quota see neither, so a node binds only if it has a worker for each core that it may use.
What binding gains was not measured, since the machine had one NUMA domain and no quiet. For that reason workers that only have several threads are still unbound.

## Beside `comm.Split` by hand

The aim is at most 3% longer with even shots, and less with uneven ones. **Both are missed.** On 32 idle cores at `caae00b2`, the medians of three runs were 7.66 s (worst 8.67) for 6.74 by hand, and with uneven shots 3.00 for 2.90.

In the earlier runs below, other processes and the host took 35-70% of the four cores, and workers run at a lower priority than plain ranks do.
These are warm calls of `examples/rtm_ranks.py` under MPICH, in seconds.

| Run | By hand | treefold |
|---|---|---|
| Two ranks, 72³ cells, both at once on two cores each: five calls | 20.09 | 20.13 |
| Four ranks, 96³ cells, in turn | 2.76; 10.99 | 13.90; 16.19 |
| Two groups of two, eight uneven shots, in turn | 2.05; 4.04 | 8.65; 3.87 |

In further runs of the last two, the report gave 88-96% to `fn` itself. The uneven shots happened to split 536 to 491 by hand, so they left little to gain.

## Not built

**A wait for the other votes.** If one rank can never keep a value that the others do, and it misses last, its group restarts in every call. The leader could hold its first verdict for a moment.

**`on_error`.** A rank that caught its error would leave the others in a collective. The group could fail as now, and the driver's verdict then replace the item on all ranks, as after a crash. That needs a failure that is final at once.

**`checkpoint`.** The leader would have to pass on each rank's record of files, and the node read each rank's log after a crash. **GPUs:** the leader would split its devices among the ranks.

**Groups across nodes.** The design, of which only the prototype's launch has run:

1. A new module in `_engine/core/job` forms gangs when no node has the cores: the fewest nodes of one rack. The first is a member with one slot. The others fetch the inputs, and have no slot.
   If a member is lost, the gang dissolves and its first node's task fails as a crash. If no gang can form, one node runs the group, as now.
2. `Orders` tell each node its gang, and its share of the ranks. Nodes reserve cores in the order that all jobs share for broadcasts, and hold them for one task. So two jobs cannot deadlock, and `Turns` keeps small jobs from starving a gang.
3. Each further node forks a leader for its share, whose messages go to the first leader over the nodes' sealed connections. `Relay` needs no change if such a leader looks like one more rank.
   Its own node must supply the extents in `LoadJob`, `Compute` and `Answer`, and its lease.
4. The first leader's `mpiexec` gets an agent in the place of ssh: `-launcher manual` for MPICH, and `plm_rsh_agent` for Open MPI. The agent sends the proxy's command to that node's leader. Placeholders then work as now.
5. `mpiexec` and the transports listen without authentication, which matters once they leave the machine. Between namespaces of one kernel MPICH needs `UCX_TLS=tcp,self`; its OFI transport stalled with four Devito ranks.
