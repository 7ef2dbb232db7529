# A caller's latest model was taken for an old one
- **Found by:** reading, after the soak's `only_changes_travel` broke in 1 of 38 cases. That record was not kept, so its cause may have been another, such as a neighbour's eviction.
- **Cause:** A node keeps the models of a kind's last two calls, and counted calls in the order of their ends. If the newest of three overlapping jobs ended first, its model was dropped, and the next call sent it again.
- **Fix:** Calls count in the order in which they began.
- **Test:** `tests/sharing/test_old_models.py`
