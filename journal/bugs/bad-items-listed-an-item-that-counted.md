# bad_items listed an item whose real value was in the result, and millions of them failed the job
- **Found by:** an independent model tester, at b040fc4 (`bad_items_lists_a_counted_item`, `many_bad_items_fail_the_job`).
- **How it showed:** item 1 raised once on a node that was then killed, succeeded on another, and was listed. With 3.3 million replaced items a status was too large to travel.
- **Cause:** the list was the union of all that any worker had ever told, and every status repeated it.
- **Fix:** each partial names the node that mapped each run of its items, and the list is drawn from those nodes' maps alone (`_core/stand_ins.py`). A map's list is compressed, and repeated only until it is acknowledged.
  The simulator has items that raise by chance, and demands the very result that the list describes.
- **Cost:** new fields in `Form`, `Status`, `Orders` and `Done`. They are empty without `on_error`.
- **Test:** `tests/usercode/test_blame.py::test_a_stand_in_that_was_lost_with_its_node_is_not_listed`, `tests/core/test_stand_ins.py`
