# A job whose later items differed took over its twin's entry
- **Found by:** an independent model tester, at b040fc4 (`twin_job_takes_over_the_entry`).
- **How it showed:** 16 items were reported saved, and after the other job had run, 0 resumed.
- **Cause:** An entry was claimed if its saved items matched.
- **Fix:** An index has a digest of all the items. Any other job copies the parts that it can use.
- **Cost:** The first save digests every item.
- **Test:** `tests/checkpoints/test_saving.py::test_a_job_whose_later_items_differ_leaves_its_twin_the_entry`
