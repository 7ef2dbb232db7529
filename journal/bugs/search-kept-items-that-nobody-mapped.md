# The search for a sound item kept items that nobody mapped

- **Found by:** the simulator, at seed 13088.
- **How it showed:** Under `on_error`, a job never ended. A sick node had crashed on every item, and the other, which was busy at first, got only the first three, for which `fn` raised.
- **Cause:** The search keeps a failing node's further items as ranges, and hands them on when an item in the table of attempts has no hope left. Stand-ins had emptied that table without showing a sound item.
- **Fix:** The ranges are kept only while the table holds an item.
- **Cost:** A sick node may try those items once more.
- **Test:** `tests/core/test_simulator.py::test_seeds_that_reach_rare_states_keep_every_promise[13088]`. Sixty scenarios with one job did not reach the state, and it was not tried on real nodes.
