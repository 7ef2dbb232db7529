# A node that was too small made another's restart fatal
- **Found by:** an independent model tester, at b040fc4 (`small_node_makes_restart_fatal`).
- **How it showed:** `OutOfMemory` at once, although the large node was back in 1 s.
- **Cause:** a restarting node was awaited only beside nodes that were refused at submit.
- **Fix:** a node that has gone gets its minute, whatever the others' standing.
- **Cost:** that `OutOfMemory` comes a minute later if the node does not return.
- **Test:** `tests/core/test_no_starving.py::test_a_large_node_that_restarts_is_awaited_beside_one_that_is_too_small`
