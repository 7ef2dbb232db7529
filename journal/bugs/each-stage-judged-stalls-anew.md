# With a checkpoint, a stuck item waited ten minutes or for ever, and a node that hangs held up every save

- **Found by:** an independent model tester, at b040fc4 (`stuck_last_item_waits`).
- **How it showed:** the last of 17 items hung, and was not stopped in 120 s. Without `checkpoint=` the job ended in 32 s. An item that spun in a stage of 8 was never stopped.
- **Cause:** a stage knew only its own items' times and its own count of finished items. It also ended before it had proved a node sick, and the next began with no record.
- **Fix:** the call's history has the longest item and task, and the items mapped and left. A node that has mapped nothing in three stages in a row, in which it hung on items
  that succeeded elsewhere, is left out for a minute, and then for doubling times. Not so with `on_error`, since it may be the only node with an item's data.
  A first fix left out any sick node for the rest of the call. An independent model tester showed that a passing fault then cost a node for good, and let `on_error` replace sound items
  (`passing_fault_sidelines_a_node_for_the_whole_call`, `sidelined_node_is_not_asked_before_a_stand_in`).
- **Cost:** none known.
- **Test:** `tests/checkpoints/test_stalls.py`
