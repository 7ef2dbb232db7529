# A retry ran in a used worker
- **Found by:** an independent model tester, at b040fc4 (`retry_in_used_worker`).
- **How it showed:** with a solver that can run once in a process, the job raised `WorkerCrashed`, and with `on_error` gave 32 for 40.
- **Cause:** every task got the warmest idle worker.
- **Fix:** a retried item, a probe and a merge that has failed each start a new worker, which takes the place of an idle one.
- **Cost:** each retry pays for a worker's start, its imports and `setup`.
- **Test:** `tests/usercode/test_blame.py::test_a_retry_has_a_new_worker`
