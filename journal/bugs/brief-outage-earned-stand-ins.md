# An outage that ended before a probe earned sound items their stand-ins
- **Found by:** the test of outages, on a busy machine, after the first fix for those.
- **How it showed:** 36 for 40 under `on_error`.
- **Cause:** each item used up its retries within the outage, and the first success after it confirmed them all.
- **Fix:** if other items failed in the same spell, a verdict needs one more failure that began after a success. No single outage gives that.
- **Cost:** an item in a run of bad ones may be tried once more than `retries` says.
- **Test:** `tests/core/test_stand_ins.py::test_no_outage_of_any_length_earns_a_verdict`
