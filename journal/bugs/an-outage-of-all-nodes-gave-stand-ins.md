# An outage of all nodes gave stand-ins

**Found by** the developers, before 90993cce, which changed the manual and not the code.

**How it showed.** Under `on_error`, an exception that is not retried and struck every node for a moment replaced sound items. If it lasted, the result was nothing but stand-ins.

**Cause.** Two nodes' failures made a verdict even if both fell in one outage. On a cluster of one, the first did.

**Fix.** The items have to raise, `fn` has to return for another, and they have to raise again, all on one node. No single outage can cause that. It replaces the second mapping of whole tasks while a node is missing.
If `fn` returns for no item, all are mapped once more (seed 8000247), and then the job fails.

A node could hold only 256 tasks while it sought a first success, so more slow bad items than that failed a job with a missing node. The driver now puts off the surplus, and has them mapped again after a success.

| Option | Outcome |
|---|---|
| Ask the witness only after a success, which saves a call | Not built. Nodes that recover in turn would still agree. |
| Probe at once | Not built. A healthy job would keep mapping finished items again. A probe waits while a node's own items can show as much. |
| Count any running task as such an item | Tried. A probe withdrew itself as it began (seed 475000020). |
| Hold 32 tasks | Tried. 60 bad items of 100 took 122 s, for a limit of 120. It holds 64. |

**Cost.** A bad item takes three calls for two, or two for one on a single node. If it is among its node's last items, a finished one is mapped again, which can add an item's time to the job. A job whose items are all bad now fails.

**Limit.** Two outages that each strike one item, with a success between them, look like a bad item. So does an outage that spares some items.

**Tests.** `test_an_outage_of_all_nodes_costs_no_sound_item` and the two after it in `tests/core/test_second_opinions.py`, and two like them in `tests/usercode/test_bad_items.py`.
