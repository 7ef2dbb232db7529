# An absent node made a memory map too large

- **Found by:** an independent model tester.
- **How it showed:** A call on a map that is larger than `--memory` raised `InputTooLarge` if the only node was paused or restarting as it began.
- **Cause:** No answer about the file was taken for a file that is not shared, so the map was to be sent.
- **Fix:** If no node answers and a copy would fit on none, the path is sent. Each worker proves the file anyway.
- **Cost:** If the file is not shared after all, that call ends with the workers' `OSError`. A map that fits is still copied after such a silence. A restart, and maps that are too large only together, [were mended later](absent-node-made-maps-too-large-together.md).
- **Test:** `tests/usercode/test_memory_maps.py::test_such_a_map_while_the_node_is_paused`
