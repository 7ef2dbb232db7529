# A cut-off item kept its lock, and the job hung
- **Found by:** a model tester, on the changes since 9f12bb3f.
- **How it showed:** Items locked a table and appended a row. One node was cut off while its item had the lock, and the call timed out at 60 s. At 9f12bb3f that item appended and let go.
- **Cause:** [Every change now waits for a lease](../no-lease-no-change.md), and nothing ended the wait of an item that held a lock.
- **Fix:** A node stops an item that waits with an exclusive lock, once it has heard neither the caller nor any other node for 10 s, and the caller's kernel acknowledges nothing. That item would be stopped on the node's return anyway.
- **Weighed and not built:** To let the holder append would put stale rows into a table that the script has begun anew. To lend the lock would show others half an update. To stop every holder that waits would let Ctrl-Z tear an update, which is why a kernel that answers, or another node that does, spares it.
- **Cost:** The others wait about 12 s. Nodes that have joined none cannot tell their own isolation from the caller's, and stop such items in both cases.
- **Open:** A paused node keeps its locks, and so does one that still reaches another node.
- **Test:** `tests/faults/test_held_items.py::test_an_item_with_a_lock_is_stopped_only_if_its_node_is_cut_off`
