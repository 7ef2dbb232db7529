# A stale trace that the loop does not use was refused

- **Found by:** an independent model tester.
- **How it showed:** `NotSerializable` after a warm-up under `jax.default_device` and a change to a global.
- **Cause:** A trace's signature left out the default device.
- **Fix:** It has the device's platform. That setting does not travel, so a trace also counts for plain calls if the job may have been started under it.
- **Cost:** None. A warm-up under another of JAX's rarer settings is still refused.
- **Test:** `tests/usercode/test_caches.py::test_a_stale_trace_for_another_default_device_counts_only_under_that`
