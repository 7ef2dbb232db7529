# A slice beside its image was added twice

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** 492 for 20 with no error, where `op` added both into an `initial` of zeros. With other numbers it was a needless `NotAssociative`.
- **Cause:** [A value's views stay together](views-in-a-value-come-apart.md), and a tree adds into values. A loop adds into `initial`, which had no views.
- **Fix:** If `initial` has totals of its own that share no memory, each value's arrays are copied apart. The caller decides, since a sketch of `initial` shows no views. With `initial={}`, only views inside an object stay together. Where `initial` has None, `op` may keep the first value or copy it, so that case [is open](../open-bugs.md).
- **Cost:** The job's manifest has one more field. An `op` that keeps a value in the place of such totals, and writes to only one of its views, leaves the others stale again, as at b040fc4.
- **Test:** `tests/answers/test_views.py::test_a_value_shares_memory_as_the_total_of_a_loop_does`
