# Tests of repairs, streams and the wire on a busy machine

**Problem.** CI refused the test of a flapping node, and that of a stream which fills the caller's link. Its host takes up to half of the processors.

**Method.** We read each test for races, and ran 9 to 16 at once on six cores, with the margin of each comparison logged. Some runs also paused one of each test's processes every 3 s, for 1 to 2 s.

## Causes

| Test | Cause | Change |
|---|---|---|
| A flapping node is named | Its cuts last 1.2 s, and [lags of 25 ms excuse that](overload.md#patience-by-lag). With a pretended lag of 30 ms it failed, and the node sat out for a slow link. | Lag excuses the other nodes only. |
| Nodes take turns to pause | The same, for pauses of 2 s. All three cases failed with that lag. | The first pause lasts until the node is missed. |
| Every node maps early | The bytes counted the processor's time for loading. Part of it was **needless work**: each node asks which classes libraries hold, and the caller searched for each at once. That took 3 s. | A job's searches take turns, so later ones find the answer. Past a quarter, the stream waits while the driver or a late node wants the processor. |
| Only the lost node's items are mapped again, and others that count attempts | A survivor that is stalled for 1.5 s is rightly suspected. | The driver waits for a node that wants the processor, unless the test has struck it. A node whose loop is blocked sleeps, so it is still suspected. |
| Three losses in mid-round, lost relays, and a node that joins in a broadcast | The fault had to come within 0.4 to 1.8 s. | The test bed's brake slows the link until it has come. |
| A link that crawls, faults of a stream's relay, and a changed stream | The same, within 1.1 to 2 s | The stream is held back until then. |
| A worker is lost in a merge across nodes | The driver had about 0.5 s to note its phase. | The root's merge counts too, and is known by its operand. |
| An item hangs on the seed, or is slow there | Others could take all of a late seed's items. | Their later items wait for it. |
| A node that comes back | The job could end before the node was heard again. | The gate opens after that. |
| Those of persisted values | They found holders by `status()`, which leaves out a node that takes 2 s to answer. | They ask until each running node has answered. |
| Races under `speculate=True` | The loser's node was taken for silent, and its worker wrote on to an open file, [as it may on a local node](../docs/failures.md#leases). | They pause no node, and so get the long patience. |
| Errors in the driver end their job | Timeouts of 20 s, which only ended a hang | They are gone. What they implied is asserted: few items were mapped, and the error is no later verdict. |
| A long item begins early | It counted items on both nodes, and one may begin a second later. | It counts on the item's own node or worker. |
| The test bed pauses a host | Other threads run on until one has taken the signal. | The test waits until all have stopped. |

## Wrong guesses

- *Round trips in the stream's queue.* A worker asks only two questions before its first item.
- *Only nodes have to be awaited.* With that gate, the stream's test still failed at a load of 160, and a trace showed the driver's searches.
