# A gone node's memory limited a call

- **Found by:** an independent model tester.
- **How it showed:** The only node was restarted with more `--memory`. A call that began in the gap raised `InputTooLarge` for an item that fitted. A submitted job took no copy of a map, and raised `InputChanged` once the file was rewritten.
- **Cause:** [An earlier fix](absent-node-made-a-map-too-large.md) took the memory of nodes that had just gone if none was up.
- **Fix:** That part is undone. With no node up, packing assumes no limit.
- **Cost:** A map that is larger than the node again raises `InputTooLarge` if the call begins during a restart. That [was mended later](absent-node-made-maps-too-large-together.md), but for `submit`.
- **Test:** `tests/usercode/test_memory_maps.py::test_a_node_that_has_gone_sets_no_limit_for_one_that_has_more_memory`
