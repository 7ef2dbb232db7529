# A jitted method was refused for another object's stale trace

- **Found by:** an independent model tester (`jax_trace_of_another_object_is_refused`).
- **How it showed:** `NotSerializable` for an object that had never been traced.
- **Cause:** A worker knew a stale trace by its shapes and literals only.
- **Fix:** The tokens of static arguments that compare by identity go with it.
- **Cost:** An object that `fn` makes, or that compares by value, is still taken for the stale trace's.
- **Test:** `tests/usercode/test_caches.py::test_a_stale_trace_for_another_object_is_no_obstacle`
