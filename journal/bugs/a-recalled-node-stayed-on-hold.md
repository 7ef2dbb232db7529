# A recalled node stayed on hold
- **Found by:** the simulator's seed 900064920. An independent model tester traced it at 9f12bb3f (`recalled_node_stays_on_hold`).
- **How it showed:** One item passed between sick nodes for over 1,100 s, beside two idle sound ones.
- **Cause:** The decision that recalled a node also cleared `roster.changed`, so the node's orders kept `only_retried`.
- **Fix:** A recall makes a decision due. No cost was seen.
- **Test:** `tests/core/test_simulator.py::test_seeds_that_hung_or_failed_keep_every_promise`
