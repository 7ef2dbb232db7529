# Recovery

## Problem

With one of 16 nodes paused, Dask and Ray gave neither a result nor an error in 120 s. A killed node cost Dask 2.4 s and Ray 20 s, on 2 s of math.
MPI aborts. They wait long before they declare a node dead, because for them that is costly and final.

## Suspicion that costs nothing

Partials are named by span and pieces never change, so anything done twice is a spare copy. Being wrong about a node costs only processor time, and
we can suspect after 1.5 s. The design said about 2 s, but a pause in mid-round also costs a redone span and a longer round, and had to stay under 3 s.
The same mechanism serves dead nodes, slow nodes, hung items and stealing: change what a node is wanted to map, and take the first piece that covers it.

## Orders and status, not commands and acknowledgements

We considered messages that each make a change (assign, steal, confirm, cancel), with sequence numbers and replay after a reconnection. Every pair of
a fault and a phase is then a case. Instead the driver states everything that it wants of a node, and the node everything that it has. A reconnection
repeats both, and a node that has forgotten the job simply reports no pieces. Stealing needs no handshake.

The price is size. A status is some hundreds of bytes, and is also the heartbeat. At 300 nodes on 20 Mbit/s links the driver received about 5 MB of them
in one job, a seventh of that link. At 1 Gbit/s it would be 0.3%, so we left it.

## Merges that can be repeated

The design merged in place in workers, so an interrupted merge destroyed its operands and the span was mapped again. We split the two cases. A
known elementwise `op` is no user code, so the node's own threads add in place, and cannot be interrupted by anything that spares the node. Any other
`op` runs in a worker on copy-on-write mappings, so it can be tried again as it is.

## Smaller decisions

- The driver never listens. A node that needs its bytes asks it to dial, so a laptop behind NAT can drive, and nodes that reach only the driver work.
- TCP's retransmission timer grows to two minutes in a partition. So the driver dials again after 3 s of silence, and keeps the old connection until then.
- A node cannot tell a driver's death from a connection closed by a damaged frame, so it waits 2 s before freeing a job. `close()` says goodbye instead.
- A driver that finds a gap in its own clock forgives everyone that much silence.
- An unexpected exception stops a node. Jobs survive that, but not a node that goes on in a wrong state.

The bugs that testing found in all this are in [simulator.md](simulator.md), [bugs-found-by-fault-tests.md](bugs-found-by-fault-tests.md) and [soak.md](soak.md).
