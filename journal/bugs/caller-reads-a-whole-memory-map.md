# The caller reads a whole memory map
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** A call that needs four numbers had the caller read 4 GiB, once the script had imported torch.
- **Cause:** What a class's methods name is [digested, to tell when workers must be new](../what-lasts-between-calls.md#kernels-traces-and-setup). A map's times need not show a write.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/code/caller_reads_a_whole_memory_map.py`, expected to fail.
