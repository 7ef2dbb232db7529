# A job kept the room of a node that it did not use
- **Found by:** an independent model tester, in the soak at 9f12bb3f (`job_keeps_the_room_of_a_node_that_it_does_not_use`).
- **How it showed:** Jobs queued beside idle cores, in 9.5% of the soak's samples.
- **Cause:** A node that was set aside got no source, and so stayed "fetching", which counted as use.
- **Fix:** A job with no sources and no items yields after 5 s, as an idle one does. With the soak's other cures, 0.9% of samples were left. No cost was seen.
- **Test:** `tests/core/test_no_starving.py::test_so_does_a_job_that_has_set_the_node_aside_before_it_had_the_inputs`
