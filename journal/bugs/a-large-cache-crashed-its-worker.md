# A large cache crashed its worker
- **Found by:** an independent model tester, at 9f12bb3f (`large_cache_crashes_its_worker`).
- **How it showed:** `WorkerCrashed` for an item that cached 540,000 values.
- **Cause:** A task's news go in one message, and the node took any over 8 MiB for stray bytes.
- **Fix:** The limit is 1 GiB, since the mark after the length already tells stray bytes. A question still has to fit the wire, and one over 8 MiB raises an error that says so. The notes of a crashed task can still outgrow a status, which is untried.
- **Test:** `tests/test_large_jobs.py`, "a task with over 8 MiB of news"
