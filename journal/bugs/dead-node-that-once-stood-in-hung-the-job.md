# A dead node that had once stood in hung the job
- **Found by:** an independent model tester, at 23744c3, which had caused it (`dead_node_that_once_stood_in_hangs_the_job`).
- **How it showed:** 79 of 80 items mapped for ever, beside three healthy and idle nodes.
- **Cause:** every verdict waited without limit for any silent node that had ever succeeded where another failed.
- **Fix:** beyond 10 s it waits only if every node on which the item failed has failed at sound work in three spells, and in 1% of its attempts.
- **Cost:** none known.
- **Test:** `tests/core/test_stand_ins.py::test_a_node_that_once_stood_in_is_not_awaited_for_ever`
