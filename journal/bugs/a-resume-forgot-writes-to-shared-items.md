# A resume forgot that `fn` had written to memory which items share
- **Found by:** an independent model tester, at b040fc4 (`resume_forgets_writes_to_shared_items`).
- **How it showed:** 140,000, where an uninterrupted call raises `ImpureFunction`.
- **Cause:** Writes were judged only against the pages that the process had sent.
- **Fix:** Once `fn` has written to an item, every page is looked at before the next save.
- **Cost:** Such a job pickles all its items once more.
- **Test:** `tests/checkpoints/test_shared_items.py::test_a_write_to_memory_that_a_later_item_shares_is_refused_before_it_is_saved`
