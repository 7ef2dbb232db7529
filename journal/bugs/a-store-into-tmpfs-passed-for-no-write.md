# A store into a map in tmpfs passed for no write
- **Found by:** reading, and then confirmed by its test.
- **How it showed:** A speculation's loser was stopped after it had overwritten the winner's output in `/dev/shm`, and the item was not mapped once more.
- **Cause:** The kernel counts no byte of such a store, so the item passed for pure.
- **Fix:** A task that has opened a file to read and write, as a map needs, may have written.
- **Cost:** Items that open a file so and only read it are repeated as writers are.
- **Open:** A map that compiled code or `SharedMemory` opens and closes within the task.
- **Test:** `tests/faults/test_no_lease.py::test_a_loser_that_is_stopped_with_nothing_open_is_mapped_once_more[in a map in memory]`
