# A bad item waits a minute for a drained node
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A call under `on_error` took 60 s on the one node that was left.
- **Cause:** The verdict waits for another node to try the item, and the drained one is still awaited.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/bad_item_waits_a_minute_for_a_drained_node.py`, expected to fail.
