# `remove_mean` near a listing passed for a removal
- **Found by:** an independent model tester (`remove_mean_gives_a_short_stack`).
- **How it showed:** Outputs were purged between runs. The script stacked 32 of 48 with h5py, with no error.
- **Cause:** We had widened [the words that mark a clearing up](clearing-up-failed-the-restart.md) to parts of names, for helpers such as `remove_quietly`.
- **Fix:** That is undone. Only whole words count.
- **Cost:** A listing for such a helper is refused again, as for any other helper.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_listing_is_not_for_removal_because_of_part_of_a_word`
