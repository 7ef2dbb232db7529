# With a checkpoint, the caller merged stages as no worker would
- **Found by:** an independent model tester, at b040fc4 (`checkpoint_skips_the_check_of_booleans`, `checkpoint_merges_with_the_callers_bits`, `checkpoint_fails_a_gathering_job`).
- **How it showed:** Masks and numbers summed to 33 for 64, an overflow that `setup` had made an error gave `inf`, and `np.fmax` gave the caller's bits. A job that gathers ran out of memory in a worker.
- **Cause:** The caller merged whatever was known arithmetic, without the worker's checks, and nothing else.
- **Fix:** It leaves to a worker any merge in which booleans may meet numbers, a floating-point flag is raised, or its processor could matter. It does those that only gather.
- **Cost:** A caller whose processor differs from the nodes' has workers merge all but sums.
- **Test:** `tests/checkpoints/test_losses.py::test_booleans_and_numbers_that_meet_between_sections_are_refused`, `tests/checkpoints/test_losses.py::test_an_overflow_between_sections_raises_if_setup_has_asked_for_that`, `tests/checkpoints/test_losses.py::test_a_caller_with_another_processor_merges_only_what_has_the_same_bits`
- **Later:** the caller's own copy of the check of booleans is gone. It merges by `Folder.merge_stored`, as a worker does, on copies of the operands, which takes one more image for a moment. Lists and dicts that are only gathered are joined as in any gathered round.
