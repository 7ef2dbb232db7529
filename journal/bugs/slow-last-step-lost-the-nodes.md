# A slow last step of a submitted job was taken for a stalled round

- **Found by:** an independent model tester, at b040fc4 (`slow_last_step_loses_the_nodes`).
- **How it showed:** After 20 s in `op(initial, root)` a healthy node was lost and items ran again. After 170 s the job failed with `NoProgress`.
- **Cause:** The coordinator ran on until the future was set.
- **Fix:** The job ends on the cluster as soon as its root has arrived. Its timeout still holds.
- **Cost:** A node logs success for a job whose last step then fails.
- **Test:** `tests/usercode/test_state_at_the_call.py::test_the_nodes_are_free_during_the_last_step`
