# A recalled node's piece hid a file that another node had cut short
- **Found by:** the simulator, seed 308061886.
- **How it showed:** A node finished an item that writes, and was set aside as sick. Another node's attempt at the item crashed in mid-file. The first was then recalled, its piece counted, and the job succeeded with that file cut short.
- **Cause:** The driver looked for a cut item in other nodes' hands only if one of the two had spares, a probe or a past silence.
- **Fix:** Any node that has been set aside may share items too, so such an item is mapped once more.
- **Cost:** After a node has been set aside, an item that it had finished and that crashes elsewhere is mapped once more, even if a retry has mended its file.
- **Test:** `tests/core/test_simulator.py::test_seeds_in_which_two_rules_meet_keep_every_promise`
