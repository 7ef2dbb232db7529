# The head's load, and calls at the peak

The aims were a head that serves 100 callers of 1,000 nodes, a script that reaches those nodes in 2 s, and figures for the slowest calls while nodes go.

Everything ran on **four cores of a shared machine** of 32, whose load was 20 to 160. A handshake's processor time varied from 4 to 6 ms within minutes, so only runs in turn compare.
"Before" is ceec8565.

## The gateway

`python -m benchmarks.head_load CALLERS NODES` has a real head on one core, real callers, and nodes that only shake hands and send one job's heartbeats. No answer is computed.
A process could have 20,000 descriptors, so 100 callers of 1,000 nodes could not be run.

A task for each direction registered its socket anew for every read, and allocated 256 KiB. Now both sockets stay registered, and all pairs share a buffer.
Unlike [the try with asyncio's protocols](late-losses.md#the-head-as-a-gateway), that needs no transport to be paused.

| Callers x nodes | Code | Heartbeats a second | The head's cores | µs each | Its growth, MB | Descriptors |
|---|---|---|---|---|---|---|
| 4 x 250, three runs in turn | Before | 3,640 | 0.33, 0.37, 0.43 | 91, 103, 118 | 13, 18, 14 | 2,004 |
| | **Now** | 3,640 | 0.26, 0.20, 0.20 | 71, 56, 55 | 2, 4, 3 | 2,004 |
| 3 x 1,000, one run each | Before | 5,790 of 6,000 | 0.80 | 138 | 41 | 6,003 |
| | Now | 6,000 | 0.34 | 57 | 6 | 6,003 |
| 8 x 1,000, one run | Now | 16,000 | 0.74 | 46 | 19 | 16,008 |
| 100 x 40, one run each | Before | All 23,500 | 1.00 | 42 | 69 | 8,100 |
| | Now | **14,400** of 23,500 | 0.56 | 39 | 14 | 8,100 |

So a heartbeat costs about 0.55 of what it did. The commit's subject says under a half, which came from the single runs of 3 x 1,000.
The last pair shows no gain, and fewer heartbeats. The head had time to spare, so the one process that played all 40 nodes probably fell behind, which we did not check.
A full head reads several heartbeats at once, which would explain the old code's 42 µs. Bulk transfers were tested and not timed again.

**The aim is missed.** One head carries about ten callers that each have a job on 1,000 nodes. A hundred would need 200,000 descriptors, 0.24 GB and nine cores on one thread.
Callers that reach the nodes themselves cost it one descriptor each, and none of this.

Neither of the two real remedies was built. One stream for each node still needs every heartbeat passed on, unless the head merges them, and it cannot open them.
Dialling only the nodes that a call uses does nothing for large calls, and packing a job reads every node's greeting.

## Reaching the nodes

| Nodes | Way | Seconds | The caller's processor time, s | The head's |
|---|---|---|---|---|
| 1,000 | Directly, three scripts | 8.3 (8.2-8.3) | 9.0 | 1.4 |
| 1,000 | Through the head, before, three scripts | 12.7 (10.4-12.8) | 17.8 | 9.7 |
| 1,000 | Through the head, now, eight scripts | 9.1 (8.1-10.7) | 15.0 | 6.9 |
| 250 | Through the head, three runs in turn | Before 2.2, 2.9, 2.8; now 2.6, 2.8, 2.3 | 2.9 to 4.2 | 1.4 to 1.8 |

The last row shows that the change does nothing here, and that the rows above differ by the machine's load. **The aim of 2 s is missed.**
The nodes' halves of the handshakes ran on the caller's three cores, which they would not in a cluster. But the caller's own 9 s would need five cores to fit into 2 s.

Mutual TLS costs each end 4 to 6 ms here, seven tenths of the caller's inside OpenSSL 3.0's handshake. We expected resumed sessions to make the thousand handshakes with one head cheap.
In a bare loop they cost the server 4.7 and 4.0 ms, against 4.4 and 4.4 for full ones. A ticket holds the peer's certificate, so that is probably parsed all the same.
A handshake on the shared key alone would need no certificate. Python has that from 3.13 on, and it was not tried.

## Calls while nodes go

`python -m benchmarks.peak` has 100 real callers, a head, and 10 nodes of 4 workers. Five callers never pause, and the rest pause for 200 s on average. Calls have 1 to 32 shots of about 1 s.
**That is a light load, and it nearly fills the four cores.** With pauses of 25 s for all, 132 of 153 calls passed a limit of 40 s, and the first took 12 s with no fault.
A stage has 8 to 31 calls, so its slowest 1% is in effect its worst call. Every result that came had the tree's bits.

With no fault, the median call took 2.6 and 3.0 s in two runs, and the slowest 1% took 8.0.

### Callers besieged the head

Each dial of a node that has gone was tried through the head too, in case the refusal was a firewall's. That is a handshake, about 35 times for each caller and node until the entry expires.
A first run on the test bed, whose load alone was too much, never recovered. In the two and a half minutes before we stopped it, the head logged over 4,000 broken handshakes, and living nodes counted as silent.

The remedy asks the head once, for the verdict. A node that was reached directly and has gone is then dialled only directly, for 40 s, by when no head lists it unless it is back.
The price is that a successor at the same address, behind a new firewall, is found up to 40 s later. The remedy was measured in a copy of the source. The product has it with 30 s, and asks a head again that has reconnected; that form was tested, and not timed again.

Each row is a pair of runs with one seed. Cells are the median call and the slowest 1%, in seconds.

| Nodes that go | Before | Remedy | The head's processor time, s: before | Remedy |
|---|---|---|---|---|
| One of ten, killed | 4.3; 8.3 | 3.6; 7.0 | 4.2 | 1.2 |
| | 3.2; 11.1 | 2.9; 8.9 | 4.7 | 1.2 |
| All, by SIGTERM, 15 s after that | 32.6; 42.9 | 11.6; 26.1 | 8.4 | 0.5 |
| | 30.0; 36.6 | 27.2; 37.0 | 7.9 | 1.3 |
| All, by SIGTERM, after only the warm-up | 13.4; 16.5 | 9.7; 14.0 | 9.3 | 0.2 |
| All, killed | 36.2; 43.5 | 30.6; 33.8 | 10.7 | 7.0 |
| | 17.1; 22.5 | 18.5; 22.0 | 8.3 | 4.8 |

The remedy's runs also have the cheaper forwarding, which these callers hardly use. The head's time falls in every pair. The tail is shorter in five of seven, and the same in two.

A first version asked the head again every 10 s. It took the head from 6.9 to 2.1 s for one node, and from 11.7 to 2.6 s for all.
But when all were killed 15 s after all had been drained, it still used 11.5 s for 16.3, and calls passed a limit of 40 s with either. That sequence was not run with the final rule.

### What is left

- When all nodes go, the four cores are full. The callers take two of them, while they dial the old nodes each second and greet the new ones, and ten nodes start on the rest. Separate machines would not share those costs, so these tails are no forecast.
- A kill still costs the head one handshake for each caller and node, and the verdict waits for it. For 100 callers that lose 100 nodes, that is about 50 s of processor time. The question could travel on the control connection instead.
- Callers behind the gateway still dial a lost node through it, with pauses of half the time that it has been away, from 1 to 10 s. That is about 10 handshakes until its entry expires.

A drain of a job that only winds down was [mended before](late-losses.md#a-drain-and-a-job-that-winds-down), and has a test in the simulator.
The drains above took 4 to 31 s. A job has to wait for the successors to take its work.
