# Bugs found by the fault tests

The simulator runs the decisions. `tests/faults` runs real processes, so it also meets what the simulator only models:
TLS handshakes, sockets' buffers, threads and signals.

## How a fault is made to land in a phase

A fault after a fixed delay hits another phase on another machine, and the test still passes. So each phase has a
trigger and a proof, neither of which uses the clock:

| Phase | Strikes when | Proof, taken after the strike |
|---|---|---|
| Admission | The job is offered to a node that is stopped | That node has received under 1% of the model |
| Broadcast | Every node has 15% of the model; the victim has relayed the most | It still lacks some of the model |
| Map | Every node has finished four items and waits at a gate | No reduction has begun |
| Striped round | The driver has 15% of the result | It does not have all of it |
| Whole round | A node has sent 15% of its partial, and the driver has none | It has not sent all |
| Last hop | The driver has 15% of the root; the victim is its sender | It does not have all of it |

Links of 80 Mbit/s make 20 MB last two seconds, so the tests mostly wait. Each starts with a small job, because warm
workers and pooled connections are the usual state, and a pooled connection to a dead node is a case of its own.

The first table, 23 faults in 6 phases, found nothing: every single, passing fault was survived with the right bits.
The bugs were all in faults that last, or that hit a merge. None gave a wrong result.

## A striped round never ended on a link that kept damaging bytes

With 1% of packets damaged, a round of two seconds had not ended after 90. Any broken flow ended the round, and the next
one began after the stripes that the driver had. That looked like enough to make progress. But a new round dials its
flows again, and handshakes are damaged too: rounds 5 to 36, over 25 s, moved the driver from chunk 110 to chunk 134.
Each break also doubled the flows' patience, to 30 s, and three breaks sent a flow through the driver, over more bad links.

Now a flow resumes on a new connection, and the round goes on. A combined chunk cannot be computed twice, since its
inputs are dropped as they are used, so the sender keeps its last 4 MB of each flow. If more than that is lost, the round
is planned again as before. The same test then took one round and under 3 s, with 26 packets damaged.

## A lost request to dial stalled a transfer

The same trace stood still for 8 s at a time. The likely cause, found by reading and not isolated by a test: a driver
does not listen, so a node asks it to dial, and a dial whose handshake failed was tried again only when the node's
patience ran out. The driver now retries at once. That code had
two more faults: two threads could wait for one connection, and a paused driver collected a request for every
retry. A node now counts its waiting threads and open requests, and asks again only if it has heard from the driver since.

## A merge across nodes that hung, hung the job

Overdue work was raced only until pieces covered all the items. After that, a node with a stuck worker went on reporting,
so nothing was suspected. The round is now planned again with that node's merges on another.

## A merge that crashed on one node failed the job

An item's last try was on another node, but a merge had all three on the same one. One bad machine thus failed a job
that three good ones could finish. Such a node now sits the job out, and the job fails when a second node does no better.

## A node that joined was never given work

In 2 runs of 60, a node that joined during the broadcast sat idle beside four that had a minute of work each. It fetched
from relays whose links were already full, so it was taken to have a slow link, and such nodes were given no items. The
ban was wrong even for a link that really is slow: it costs only the time to send one partial, here 8 kB. The ban is gone.

## Three failures under load

| Test | Cause | Remedy |
|---|---|---|
| A time-out in a whole round: the driver had received over 1 MB | Links of 1 Mbit/s queue for 2 s, so flows time out. In 1 run of 56 that brought 475 kB of ballast, echoed in every heartbeat, and about as much in relayed partials. | Ballast is echoed once, which lowered the most in 32 runs from 868 to 442 kB. Relaying is right, so the driver's bytes are now checked before the fault. |
| Corruption in the last hop: no packet was hit | A hop is a few hundred large packets. One in a hundred at random hit 4 on average, and none in 1 run of 30. | Every hundredth is hit. |
| A float sum took over 300 s | No hang: it needed 97 s of processor time, mostly for each example's new workers to import pytest and hypothesis with the test's module. | Its functions have a module of their own, and it needs 28 s. |

## What is slow but not wrong

When three of nine relays were cut off in turn, every live node received 1.01 models, but the driver sent 1.02 to 1.52
(median 1.29, 16 runs). We guessed that starved nodes fetch from the driver what others have. A trace of the routes showed otherwise.
While one tree is stalled, the other's root gets the driver's whole link and runs ahead of its children (19 MB against 12). If that root is
lost, no live node has its lead, and the driver must send it again. So the test's bound of 1.5 models on all that the driver sends was wrong,
and failed one run in 15. Counting only what the driver sends to the survivors, up to 1.1 models, proved looser: an independent check
planted a fallback to the driver in one tree, which the old bound caught in 22 runs of 36 and the new in 9. So the test also allows the total only
1.1 models plus the lost nodes' measured leads.

With one of four nodes always paused, in turns of 2 s, a striped round of two seconds took 40 s and 80 s in two runs.
Once every node's allowance has doubled past 2 s, none is suspected, and a striped round needs all its nodes at once.
With a quarter of a second between pauses, the whole test took 21 s.
