# Work that `fn` left to loky's pool was lost

**Found by** an independent model tester, at d15d7a2e. It came with [an earlier fix](joblib-inside-fn-failed.md).

**How it showed.** Items gave their saves to `get_reusable_executor()`. The job succeeded with 0 of 4 files whole.

**Cause.** A task no longer waited for a library's processes, and knew only the `submit` of the two standard executors.

**Fix.** It waits for every future that is made while the user's code calls `submit` or `map` of any `Executor`. A `map` whose results nobody read had been lost with the standard ones too.

**Cost** (not measured). Each future that a worker makes takes a walk over the libraries' frames.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_but_the_work_that_fn_gives_to_any_pool_is`.
