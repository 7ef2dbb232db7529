# A bad item waited a minute for a drained node
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A call under `on_error` took 60 s on the one node that was left.
- **Cause:** The verdict waits for another node to try the item, and the drained one counted as restarting.
- **Fix:** A node's last word says whether it was drained. No verdict waits for one that was drained before the call. One that goes during the call, or by a signal, is [still awaited](restart-let-a-sick-node-replace-good-items.md).
- **Cost:** If the only node left is sick, such a call takes its failures for the items', as a new script's call always did.
- **Test:** `tests/nodes/test_leaving.py::test_a_bad_item_waits_for_a_node_that_may_be_restarting_but_not_for_one_drained_before_the_call`
