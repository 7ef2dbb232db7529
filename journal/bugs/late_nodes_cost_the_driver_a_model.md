# On a shared cluster the driver sent up to 1.5 models
- **Found by:** the soak, in 113 of 485 healthy calls, under a check that had been loosened (K37).
- **How it showed:** `driver_model_bytes_sent` exceeded `model_bytes` if a node first turned the job away.
- **Cause:** A late node with no earlier source in a tree took from the driver, beside that tree's root. It also began with the sources that it had been given before it turned the job away.
- **Fix:** That half waits until some node is ready. If no relay is left, the late nodes become relays. A node that waits forgets its sources.
- **Attempts:** A later node as its source would let two jobs that share a fetch wait for each other.
- **Cost:** Such a node, and late ones below it, can be ready half a broadcast later.
- **Test:** `tests/core/test_stories.py::test_nodes_that_first_turn_a_job_away_cost_its_driver_no_second_model`, and the soak's `driver_link_spared`
