# A leaving node's link was never tested
- **Found by:** an independent model tester, with the simulator's seed 175088241 at 9f12bb3f.
- **How it showed:** A needless `NoProgress`, which blamed a sound node.
- **Cause:** Only live nodes' links were tested, so a leaving node that lost large packets stayed in every round.
- **Fix:** All nodes that hold pieces are tested. No cost was seen. It has run only in the simulator.
- **Test:** `tests/core/test_simulator.py::test_seeds_that_hung_or_failed_keep_every_promise`
