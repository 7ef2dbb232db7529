# A worker's cache or kernel served a job for which it was wrong

- **Found by:** an independent model tester, at b040fc4 (`cache_clear_through_a_decorator`, `cached_method_outlives_its_global`, `running_job_fills_another_jobs_cache`, `cached_set_up_is_undone_by_next_call`, `ufunc_keeps_an_earlier_jobs_types`).
- **How it showed:** A cleared cache kept the first model, a cached set-up ran only in the first call, and a ufunc cast integers to an earlier job's floats.
- **Cause:** They were kept while a digest of their code and globals was the same. That misses files, settings, what arguments reach, and what another job had done to them.
- **Fix:** What a worker caches lasts one job, and so do JAX's functions and ufuncs that can gain loops. Only numba's other kernels are kept.
- **Cost:** Each call fills its caches and traces its JAX functions again, in each worker.
- **Test:** `tests/usercode/test_caches.py::test_what_a_worker_has_cached_lasts_one_job` and the tests after it
