# A repeat that was cut off went on storing into its map
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The script wrote `[10, 20, 30]` after the call, and the volume later had `[10, 2, 30]`.
- **Cause:** The tracer interrupted threads only when it began to stop at every call, which in a repeat it did already.
- **Fix:** It interrupts them whenever the lease lapses, and looks at a thread's maps at its first stop of any kind. A new shared, writable map waits too.
- **Cost:** A worker with such a map in `/dev/shm` now waits as well.
- **Test:** `tests/faults/test_no_lease.py::test_a_repeat_that_is_cut_off_stores_nothing_more_into_its_map`
