# With items of up to half a minute, a kill lost more than a minute
- **Found by:** an independent model tester (`own_op_holds_up_saves`), and our own runs with items of 2, 15 and 29.5 s.
- **How it showed:** 83 s were lost with an `op` of the user's own. With mixed items, saves came 62 s apart.
- **Cause:** No stage was saved while a chain of merges waited for cores. A stage was sized by the mean of the last one's few items, which may all have been quick.
- **Fix:** The saver takes and saves stages while a merge waits. The longest item of the last two minutes shortens a stage, and beside long items the expected time at most halves from one stage to the next.
- **Attempts that failed:** On 4 to 7 workers the first stages had 8 items, for the trial of `op`, so items of 30 s took 60 s and the save (`first_save_waits_for_two_long_items`). To give such a stage up saves 5 s and repeats 25. They now have 4.
- **Cost:** More and shorter stages where items are long. On 4 to 7 workers, the first trial of `op` may be finished by a merge on a worker.
- **Test:** `tests/checkpoints/test_pace.py::test_the_first_save_waits_for_no_two_items_in_a_row`, `tests/checkpoints/test_pace.py::test_stages_are_saved_while_a_merge_waits_for_a_core`, `tests/checkpoints/test_pace.py::test_a_stage_of_quick_items_among_long_ones_does_not_make_the_next_one_long`
