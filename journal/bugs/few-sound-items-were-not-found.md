# With `on_error`, a job with few sound items failed
- **Found by:** an independent model tester (`on_error_fails_with_few_good_items`, K14).
- **How it showed:** With 3 sound items among 256 that raise `OSError`, the job failed now and then. With no sound item, 500 items took 60 to 135 s.
- **Cause:** The verdict came after 16 failed trials. A trial was not counted if another failure came first, so by accident most runs tried every item, and three times each. In the test, each new worker also imported pytest.
- **Fix:** Until `fn` has returned, failing nodes try all their items once, and then each other's (`search.py`). The driver keeps them as ranges, and hands them out again after the first success. A node that cannot start its probe gives it up, since there may be only one item to probe with. A call with a checkpoint gave up after 48 items, and now tries every stage.
- **Attempts that failed:** With one try an item, 6 of 1,200 simulated jobs failed because a sick node had their only sound items.
- **Cost:** With `on_error`, a mistyped path costs a new worker for every item, or two on several nodes. 500 items took 10 s on two workers.
- **Test:** `tests/core/test_stand_ins.py::test_where_nothing_succeeds_each_item_is_tried_on_two_nodes_and_few_are_remembered` and `tests/checkpoints/test_calls.py::test_the_only_sound_item_is_found_in_any_section`. The two tests before the first also passed by that accident. The simulator no longer excuses every job in which three quarters of the items fail.
