# The caller's heaps used up `ulimit -v`
- **Found by:** an independent model tester, at 9f12bb3f (`callers_threads_use_up_ulimit_v`).
- **How it showed:** `OutOfMemory` under a limit of 2 GB, with 261 MB in use.
- **Cause:** glibc reserves a heap for each thread, and each transfer has a thread.
- **Fix:** Under such a limit the caller's threads share one heap, as a node's do. The script's own threads then share it too, which may slow their allocations.
- **Test:** `tests/test_large_jobs.py`, "the caller's threads under ulimit -v"
