# A model that the script updated through a memory map resumed stale work
- **Found by:** an independent model tester (`model_updated_through_a_map_resumes_stale`).
- **How it showed:** 1616 for 3200, in a loop that added shots each round. Nothing was killed.
- **Cause:** A write to a page that is still dirty moves none of its file's times, and a file with the same times is not read.
- **Fix:** A call with a checkpoint first flushes the caller's writable maps. To demand a digest instead would keep a large mapped survey from resuming.
- **Cost:** That flush. Another process's map is not covered.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_file_that_the_script_updates_through_a_map`
- **Later:** Another process's map is covered too. The tracer writes back each file that a task reads, by `sync_file_range`, so the next write to any page moves its times. That takes 43 µs a file, and waits for the disk if the file has just been written. It does nothing on overlayfs, or for a map on another machine. Test: `test_and_one_that_another_process_does`.
