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

## A time-out is not a cut link

A flow that timed out once was taken for a cut link and sent through the driver, as were all flows of a node with three such cuts. That held in every
test up to 300 simulated nodes. On 300 separate machines, where first connections are slow, one lost machine made hundreds of healthy pairs time out.
823 relayed flows then starved the driver's loop, and the job hung. Now a flow's patience grows with the cluster (3.5 s at 300 nodes, so heartbeats find a
dead node first), a plan that would relay over 96 flows is tried directly again until the patience has reached 20 s, and the loop starts no threads for dials.
Whether a driver can carry a cluster of that size whose nodes really reach only the driver is untested.

The repeat on 300 machines finished, but the loss in mid-round cost 32 s. The lost span was cut into 256 short ones, and 17 nodes that looked a moment freer
took 11 to 58 each. `spread` now charges 0.25 s for each piece, which brought the round from 39 s to 22 and 26 s. Nodes that began with half a span are
12 s freer, though, and still take up to 40 pieces. A least length for such spans, of about a second's work, is the next thing to try.

An item that had crashed twice on one node was moved to another for its last try, and the idle first node then stole it back, failing the job beside a healthy
node. The independent check of the promises found that. The driver now remembers where each such item crashed. Our first fix never let it return there, and the
simulator soon found five hangs in which the only other node was stuck. So it returns as a last resort, after a minute.

A paused relay sometimes cost 3.85 s. A `recv` that times out with part of a chunk returns that part, and the next call waited a full 1.5 s again. The wait is
now cut into eight slices, which dates the last byte closely enough.

## Two late findings of the soak

A striped round stood still for 14 s after a link had damaged bytes, until the next fault had it planned again. Reading the code showed a deadlock that fits. The
new connection of a flow waited for the old one's thread, which waited for other flows to advance, which needed the chunk that had been lost. Lost chunks are now sent
again during that wait. A test sets up that state; we could not replay the soak's own case.

A driver whose jobs all took under 3 s never dialled a silent node again, because it timed the silence within each job. It now uses the link's clock.

## Smaller decisions

- The driver never listens. A node that needs its bytes asks it to dial, so a laptop behind NAT can drive, and nodes that reach only the driver work.
- TCP's retransmission timer grows to two minutes in a partition. So the driver dials again after 3 s of silence, and keeps the old connection until then.
- A node cannot tell a driver's death from a connection closed by a damaged frame, so it waits 2 s before freeing a job. `close()` says goodbye instead.
- A driver that finds a gap in its own clock forgives everyone that much silence.
- An unexpected exception stops a node. Jobs survive that, but not a node that goes on in a wrong state.

Racing, the last try and what stops a node have since changed: see [attempts.md](attempts.md), [health.md](health.md) and [jobs-and-nodes.md](jobs-and-nodes.md).

The bugs that testing found in all this are in [simulator.md](simulator.md), [bugs-found-by-fault-tests.md](bugs-found-by-fault-tests.md) and [soak.md](soak.md).
