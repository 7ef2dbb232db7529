# Workers could differ on a cache's later entries

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** After 70,000 other entries, two workers cached their own process ids, and the sum had both.
- **Cause:** A worker told only its first 65,536 entries of each function, and as few as 256 on a large cluster.
- **Fix:** The allowance counts only entries that the cache has dropped. The driver then keeps about as much as a loop's own cache would.
- **Cost:** Each further entry takes a digest, and 16 bytes to the caller. A job that mostly fills caches on hundreds of workers can keep the caller busy (reasoned, not measured).
- **Test:** `tests/usercode/test_cached_calls.py::test_a_late_entry_is_compared_too`

A cache that has dropped more than its allowance is still compared no further. It may make entries without end, so the caller's memory would have no bound.
