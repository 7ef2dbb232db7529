# A stream's waves left more pieces than the caller could guard
- **Found by:** a model developer, on 1,050 nodes with a machine paused every 8 s.
- **How it showed:** a stream timed out after 90 s with all its items mapped, while a plain call took 30 s.
- **Cause:** twelve waves left 12,600 pieces, whose copies and rounds filled the caller's loop. Its delays then passed for the time of a transfer, so lost items went out in ever longer spans.
- **Fix:** on over 400 nodes waves double, and a measured link overrules a copy's time. See [waves](../lasting-progress.md#waves).
- **Cost:** there, later items may wait longer for their blocks. The healthy call took 23 s for 28 to 30.
- **Test:** `tests/core/test_waves.py::test_waves_double_on_many_nodes_however_long_the_broadcast_is`, `tests/core/test_late_losses.py::test_a_late_driver_does_not_make_lost_items_go_out_in_long_spans`
