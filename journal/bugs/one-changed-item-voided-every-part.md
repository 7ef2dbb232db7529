# One changed item made a job start afresh
- **Found by:** an independent model tester, at b040fc4 (`accumulate_with_more_items_starts_afresh`).
- **How it showed:** `accumulate` over 1,200 items resumed none of the 62 unchanged blocks of a job of 1,000.
- **Cause:** One span that differed rejected the whole entry.
- **Fix:** Every part whose items match is resumed, in a new entry.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_saving.py::test_every_part_whose_items_match_is_resumed_and_the_other_job_keeps_its_own`
