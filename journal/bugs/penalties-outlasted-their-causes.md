# Penalties outlasted their causes
- **Found by:** a model's review of the timers, at 9f12bb3f.
- **How it showed:** In the simulator, a node that moved no data for 40 s sat out the remaining 237 s. After three false alarms, a death took 12 s to notice.
- **Cause:** Nothing but the failure of all other nodes ended the first, and nothing ended the second.
- **Fix:** [Each ends by itself](../silence.md#penalties).
- **Cost:** Another failed try on a node that is still bad.
- **Test:** `test_a_node_that_is_sound_again_gets_work_again` and `test_false_alarms_long_ago_do_not_hide_a_nodes_death` in `tests/core/test_verdicts.py`
