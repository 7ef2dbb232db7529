# A node on Ray used GPUs that it did not hold

- **Found by:** an independent model tester, at b040fc4 (`ray_node_takes_others_gpus`).
- **How it showed:** with a share that rounded to none, a job ran on another actor's device.
- **Cause:** Ray leaves `CUDA_VISIBLE_DEVICES` alone for an actor with no GPU.
- **Fix:** the node gets exactly the actor's devices.
- **Cost:** such a node now has none.
- **Test:** `tests/launch/test_dask_and_ray.py::test_nodes_hold_the_cores_until_the_block_ends_or_the_caller_dies`
