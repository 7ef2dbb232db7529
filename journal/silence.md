# Timing a silence without guessing from the caller's lag

## Problem

[Patience by lag](overload.md#patience-by-lag) excused a silence for 50 times the lags of the caller and the node. That failed in both directions.

- On 1,050 nodes the caller's loop is full, and a paused machine was counted lost after about 30 s. Each round then met another silent node.
- On 300 machines with no fault, a call with `out=` counted 101 sound nodes as lost. A lag counts only once three ticks have shown it, so one long turn of reading has no excuse. That cause is inferred: it repeats on four nodes, and was not traced on the 300.

## Options

| Rule | Result |
|---|---|
| Excuse a node for only 3 s once it has missed four *sweeps*, in each of which three quarters of the nodes were heard | Tried earlier: 53 s became 6.4 alone, and 13 to 25 with other changes. Sweeps are as slow as the caller's turns, and need eight nodes. |
| Count silence up to the loop's last `select` | Not built. It is exact, but takes a further turn, and turns last seconds. |
| Only ask the socket | Not built. After a pause of the caller's machine, or a cut of its link, all sockets are empty. |
| Only time it by the others' heartbeats | Not enough. A node that is read first in a long turn seems silent for all that is read after it. |
| **Both** | Chosen |

A node is lost once all of these hold:

1. The other nodes' heartbeats have spanned its patience since its last one (`heartbeats.py`). Each vouches for at most two beats' time, so that clock stands while the caller is away, and slows when all nodes are starved.
2. Nothing, not even `Busy`, has been read from it for as long by the caller's clock. So its lease is over.
3. Its socket has nothing unread. One `poll` asks for all suspects.

Its patience is 1.5 s and ten times its *own* lag. That much is still a guess, since nothing tells a starved process from a paused one.
The old rule remains for a node that talks and takes no orders, has no connection, or has no other to be judged against. It too now waits while bytes are unread, for up to 30 s.

## On separate machines

One run each. On 1,000 nodes that lost a machine every 8 s, progress showed each loss after 3 to 4 s, and no node beyond those. On 300 machines the call with `out=` lost none, though its round had also become much shorter.

## False losses

Sound nodes on three cores, in calls of 20 ms items with 8 MB of new inputs. One run each, of 15 to 30 s. The last column is the nearest that any node came to its allowance.

| Nodes x workers | Spinning processes | Nodes' lag, s: median, most | Longest silence, s | Lost | Share of the allowance |
|---|---|---|---|---|---|
| 4 x 4 | 20 | 0.07, 0.14 | 0.63 | 0 | 0.32 |
| 8 x 4 | 200 | 0.26, 0.74 | 0.91 | 0 | 0.31 |
| 12 x 32 | 0 | 0.76, 1.4 | 1.35 | 0 | 0.43 |
| 24 x 8 | 60 | 0.35, 2.7 | 2.38 | 0 | 0.34 |
| 40 x 4 | 0 | 1.2, 2.0 | 0.34 | 0 | 0.07 |

The first two rows time silences between reads, and the rest ask the socket. Timed between reads, the last had gaps of 9 s, and 1.3 times the allowance. We took those for stalls of the nodes, but the bytes had lain unread.
Silences hardly grow with lag, since a thread says `Busy` while the loop is held up. So 50 times was far more than a sign of life needs.

## The script that could not pass

The first script for this bug counted the items that were heard between the pause and the verdict. But it took its first count before it paused the node, and to find the node's processes took it 16.5 s beside its own thread that held the GIL: 33 waves, where it allowed 24.
With the new rule it saw the verdict 3.2 and 6.5 s after the pause, where it had been 53, and still failed. Tests on the test bed replace it.

## Small calls

A call of eight items waited up to 33 s in a broadcast of 3 kB. Its few nodes got their items unasked, so a silent one kept them until the verdict. The others then waited for it as their relay.

- A call that begins on a crew gives items only to nodes that have answered.
- On more than eight nodes, inputs of up to 16 KiB travel with the job. That costs the caller up to 16 MB on 1,000 nodes.

| 12 local nodes, three trials each | Before | Now |
|---|---|---|
| One of the crew was paused before the call, s | 1.66 to 1.77 | 0.19 to 0.45 |
| No fault, medians of 100 calls, in nine sets, ms | 30 to 43 | 30 to 36 |

The two changes were timed only together. A call still waits for the verdict on a node that falls silent with its items, or on a silent relay of larger inputs. To move them sooner would give an item two attempts at once.

## Penalties

| Penalty | Before | Now |
|---|---|---|
| Patience after a false alarm | Doubled for the rest of the job. After three, a death took 12 s to notice. | It is back to 1.5 s after a steady minute. |
| A node that flapped | Sat out for 60 s, renewed by each test of its link | Sits out until 10 s after its last lapse began |
| A node that moved no data | Sat out while any other worked | Is tried again after a minute if items wait, and a minute later each time, up to ten |
| The pause between searches for a bad link | No cap | 30 s |

The price is another failed try on a node that is still bad. One clock for a whole call, which would replace the timers of `leases.py`, `latecomers.py` and the recalls, was not built.
