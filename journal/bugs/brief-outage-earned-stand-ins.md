# An outage that ended before a probe earned sound items their stand-ins
- **Found by:** the test of outages, on a busy machine, after the first fix for those.
- **How it showed:** 36 for 40 under `on_error`.
- **Cause:** each item used up its retries within the outage, and the first success after it confirmed them all.
- **Fix:** if other items failed in the same spell, a verdict needs one more failure that began after a success. No single outage gives that.
  With a checkpoint the other items may be another stage's (`outage_at_a_stages_edge_replaces_a_sound_item`), so there every stand-in needs that failure.
- **Cost:** an item in a run of bad ones, or any bad one under `checkpoint=`, may be tried once more than `retries` says.
- **Test:** `tests/core/test_stand_ins.py::test_no_outage_of_any_length_earns_a_verdict`, `tests/checkpoints/test_outages.py`
