# A node with slow items stopped mapping, though it had memory
- **Found by:** a run of the tests on a busy machine, in `test_stragglers_hold_up_no_item_and_keep_only_the_partials_beside_their_paths`.
- **How it showed:** the job timed out with 75 of 96 items mapped. Its five slow items waited for the last one.
- **Cause:** the most that any task had grown was promised to every running task. A new worker that tried `op` grew by two partials, and the promises to the slow items then filled the node. Since `op` is also tried on later items, a new worker gets such a merge more often.
- **Fix:** what a merge has needed is promised only to merges. That alone let maps fill the memory with operands. So no map starts in less room than a waiting merge needs, and operands that wait for long may go to disk.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_slow_items_are_not_charged_for_what_a_merge_has_needed`, `tests/core/test_no_starving.py::test_operands_that_leave_no_room_for_their_merge_go_to_disk`
