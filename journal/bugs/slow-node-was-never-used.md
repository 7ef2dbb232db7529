# A node with a slow link could stay idle for the whole job
- **Found by:** CI, in about one run of ten on a busy machine, at b040fc4 too.
- **How it showed:** A node that joined with a sixth of the usual rate mapped nothing in 55 s.
- **Cause:** Its rate was taken from one window of 0.3 s. If no chunk came in that, the rate was 0, and no item was worth its partial.
- **Fix:** Such a flow counts as a 64th of the usual rate.
- **Cost:** None known.
- **Test:** `tests/core/test_link_watch.py::test_a_link_that_stood_still_for_one_window_has_a_rate`
