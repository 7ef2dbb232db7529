# A stage failed at once while the call's only fit node restarted
- **Found by:** an independent model tester, at b040fc4 (`node_restart_deletes_checkpoint`).
- **How it showed:** The GPU node restarted during a save. The merge that followed raised `EnvironmentMismatch`, where a plain job waits a minute.
- **Cause:** Each stage had a new roster, which knew only the unfit node.
- **Fix:** A call's jobs share a `History`, which has the addresses of the fit nodes.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_losses.py::test_a_section_waits_for_the_only_fit_node_to_come_back`
