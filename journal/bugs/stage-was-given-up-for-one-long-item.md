# A stage was given up for one long item
- **Found by:** CI, once, at a load of about 90.
- **How it showed:** In `test_a_stage_is_not_given_up_for_one_long_item` the long item ran twice. The result was right.
- **Cause:** By reading: until other workers have taken the items behind a long one, it is the only one that runs, and its time was taken for that of all the rest.
- **Fix:** A stage is not judged while one item alone has been running since the last look, if its nodes have other workers.
  That lasts 40 s at most. Without a limit, a tester's items of 65 s, of which memory let one run at a time, were not saved for 160 s.
- **Cost:** Such a stage is given up some 30 s later than before.
- **Test:** `tests/checkpoints/test_pace.py::test_items_behind_one_long_item_are_left_to_idle_workers`
- **Later:** stages are [gone](../sections.md), and so are the tests of their insides. `tests/core/test_saves.py` has those of sections.
