# A stale JAX trace went unnoticed under `vmap` or another precision

- **Found by:** an independent model tester (`stale_jax_trace_goes_unnoticed`).
- **How it showed:** Workers used a later value of a global than the loop, with no error.
- **Cause:** Only traces for the caller's present settings were looked at, and only what was lowered from that very trace.
- **Fix:** Each trace is made again under its own settings. Every lowered module that holds one of its arrays is compared, also through inner functions.
- **Cost:** A call traces again those of other settings too. One under a `jax.make_user_context` is still skipped.
- **Test:** `tests/usercode/test_caches.py::test_a_stale_trace_is_found_however_it_was_called`
