# Work that could not start claimed a group's node
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A paused caller's job kept memory, half of the cores or the only GPU from other accounts. A running job never gave up the GPU.
- **Cause:** An account reported all its jobs, and GPUs had no turns between accounts.
- **Fix:** A silent or idle job counts only for the tasks that it runs. An account goes last after 30 s with a device.
- **Cost:** A device that changes hands needs a new worker.
- **Test:** `tests/core/test_allowances.py::test_jobs_that_each_fit_alone_take_turns_within_the_memory_beside_paused_callers`, `test_accounts_take_turns_at_one_gpu`. The cores have only the tester's script.
