# A link that damaged 2% of its packets carried 1.2 models
- **Found by:** the soak's `model_once_by_kernel`, with `--only corruption`.
- **Cause:** A damaged frame ends its connection, and all that had been asked for, six chunks or more, crossed again.
- **Fix:** After a damaged frame, a tree asks at a time for a thirty-second of what has come for each such frame, in shorter chunks if need be. The same soak gives 1.07.
- **Cost:** That job's broadcast is slower on such a link. Chunks are at least 32 KiB, so a link that damages a tenth of its packets still wastes more.
- **Test:** `tests/faults/test_repairs.py::test_a_link_that_corrupts_bytes_costs_its_node_no_second_model`
