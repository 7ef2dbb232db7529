# `from_ray` failed if a machine died during its start

- **Found by:** an independent model tester, at b040fc4 (`ray_lost_machine_fails_start`).
- **How it showed:** "only 1 of 2 nodes answered", beside a healthy node.
- **Cause:** the caller demanded every node that had started.
- **Fix:** it needs one, and waits only until each has been tried.
- **Cost:** none known.
- **Test:** `tests/launch/test_dask_and_ray.py::test_a_machine_that_is_lost_after_its_node_has_started_costs_only_itself`
