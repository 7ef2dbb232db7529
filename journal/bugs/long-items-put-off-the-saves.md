# With items of up to half a minute, a kill lost more than a minute
- **Found by:** an independent model tester (`own_op_holds_up_saves`), and our own runs with items of 2, 15 and 29.5 s.
- **How it showed:** 83 s were lost with an `op` of the user's own. With mixed items, saves came 62 s apart.
- **Cause:** No stage was saved while a chain of merges waited for cores. A stage was sized by the mean of the last one's few items, which may all have been quick.
- **Fix:** The saver takes and saves stages while a merge waits. The longest item of the last two minutes shortens a stage, and beside long items the expected time at most halves from one stage to the next.
- **Attempts that failed:** On 4 to 7 workers the first stages have 8 items, for the trial of `op`, so items of 30 s take 60 s and the save. Stages of 4 halved that, but split the trial in every job on such a cluster. Tried again, they brought the first save to 31 s, but a job that failed early then kept less: `test_an_error_that_says_nothing_of_saved_values_leaves_them` found 4 items saved, and not 8. To give such a stage up saves 5 s and repeats 25.
- **Cost:** More and shorter stages where items are long.
- **Test:** `tests/checkpoints/test_pace.py::test_sections_are_saved_while_a_merge_waits_for_a_core`, `tests/checkpoints/test_pace.py::test_a_stage_of_quick_items_among_long_ones_does_not_make_the_next_one_long`
- **Later:** stages are [gone](../sections.md), and so are the tests of their insides. `tests/core/test_saves.py` has those of sections.
