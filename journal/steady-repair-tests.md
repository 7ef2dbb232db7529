# Tests of repairs, streams and the wire on a busy machine

**Problem.** CI refused the test of a flapping node, and that of a stream which fills the caller's link. Its host takes up to half of the processors.

**Method.** We read each test for races, and ran 9 to 16 at once on six cores, with the margin of each comparison logged. Some runs also paused one of each test's processes every 2 or 3 s, for 1 to 2 s.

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
| Repeats | A node that was stalled before the fault was suspected, or sat out the cluster's first job. | An earlier job has had both nodes, and none is suspected until the fault. |
| A stream travels once | A stalled relay's children rightly turned to the driver. | The long patience |
| A lost writer | The test held the first process to stage a chunk, which was the driver when a node was stalled. | Only nodes are held. |
| Errors in the driver end their job | Timeouts of 20 s, which only ended a hang | They are gone. What they implied is asserted: few items were mapped, and the error is no later verdict. |
| A long item begins early | It counted items on both nodes, and one may begin a second later. | It counts on the item's own node or worker. |
| The test bed pauses a host | Other threads run on until one has taken the signal. | The test waits until all have stopped. |

With 16 tests at once, the old test of early mapping failed 12 of 13 runs, with up to 18 MB for a limit of 10. That copy already had the searches in turn, so they alone do not mend it.
The new one passed 13 of 13. In the 12 that were traced, the last node began by 5.4 to 6.0 MB, after 3 to 9 s.

## The new tests can fail

| Planted bug | Fails |
|---|---|
| No node counts as flapping | The flapping node |
| Only one node maps early, or answers wait for the stream | Early mapping, with 20.5 and 14.9 MB |
| A round keeps the cells of a lost attempt | Both kills in mid-round |
| The driver does not notice its own pause | Five of six stalls of the driver |
| A node's loop sleeps for 3.5 s, and says nothing | Items that hold the GIL, and the lost node's items if only one node sleeps |
| Remembered costs are ignored | The long item |
| A shape is checked after 500 items | The mistyped shape. It passed our first limit of 800 items, which is now 400. |

The other changes add a wait or a patience and keep their assertions. They were not tried with a planted bug.

## Still open

- Under pauses, one repeat was not told within 60 s that its first node was back (`test_one_on_a_paused_node_holds_up_no_call`). The caller had been paused as the node woke. 153 runs of that shape, most with pauses, did not show it again.
- `test_saturated_cores_and_links` has all nodes on one core, and fails if the host takes that core for 1.5 s. No excuse fits, since starved nodes are its subject. It never failed here.
- On a very slow machine the flapping node could still sit out for a slow link, since both verdicts wait for as long as its work would take again.

## Wrong guesses

- *Round trips in the stream's queue.* A worker asks only two questions before its first item.
- *Only nodes have to be awaited.* With that gate, the stream's test still failed at a load of 160, and a trace showed the driver's searches.
