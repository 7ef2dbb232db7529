# Two callers of `from_ray` blocked each other

- **Found by:** an independent model tester (`ray_two_callers_block_each_other`).
- **How it showed:** Each waited out `connect_timeout` on an idle cluster, and went on with half of it.
- **Cause:** Each asked for every machine at once, and got one.
- **Fix:** Callers take turns to ask, by holding the name of an actor that has no cores. A turn lasts until the nodes have started, or for five seconds.
- **Attempts that failed:** None.
- **Cost:** One more short-lived actor. Callers that queue behind a busy cluster rely on Ray to serve them in order.
- **Test:** `tests/launch/test_dask_and_ray.py::test_ray_gives_what_is_free_to_one_caller_at_a_time`
