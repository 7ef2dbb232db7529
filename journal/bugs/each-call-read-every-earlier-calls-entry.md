# Each call of an inversion read the entries of all the earlier ones
- **Found by:** an independent model tester, at 47a312d (`each_call_reads_every_earlier_call`).
- **How it showed:** A call cost the caller 4 ms more for each earlier one, once finished entries stayed.
- **Cause:** Resuming and pruning both parsed every index.
- **Fix:** A process remembers the facts of the finished entries that it has read, and which ones it has compacted.
- **Cost:** Calls that differ only in their items or files are still compared with every entry.
- **Test:** `tests/checkpoints/test_saving.py::test_a_call_does_not_read_the_entries_of_all_the_earlier_ones`
