# A crashing item visited every idle node, and each newcomer
- **Found by:** the soak, at seed 2000000: `no_hang`.
- **How it showed:** A job of two items raised the right `WorkerCrashed` after 168 s, 39 s after churn had stopped.
- **Cause:** A failure counts against an item only if `fn` has returned on that node. Nodes that had mapped nothing were probed with a sound item only once no untried node was left.
- **Fix:** They are also probed once the item's failures and lost tries are more than twice the tries that it is owed. In the simulator the error comes after 24 s on 32 nodes, where it took 102 s. Under 200 s of restarts it comes within 100 s, where it took 243 s. Counting only failures left that at 228 s, since few tries lasted long enough to fail.
- **Cost:** A sound item is mapped again on each such node. The verdict may still wait a minute for a restart. No long soak has run on the fix.
- **Test:** `tests/core/test_verdicts.py::test_a_crashing_item_is_not_tried_on_every_idle_node` and the one after it
