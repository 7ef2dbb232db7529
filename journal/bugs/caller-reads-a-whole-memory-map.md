# The caller read a whole memory map
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** A call that needs four numbers had the caller read 4 GiB, once the script had imported torch.
- **Cause:** What a class's methods name is [digested, to tell when workers must be new](../what-lasts-between-calls.md#kernels-traces-and-setup). A map's times need not show a write, so its bytes were hashed.
- **Fix:** The file is synced first. Every page is then clean, so the next write through any map moves the times, and those stand for the bytes. A checkpoint's digest of a map of over 8 GiB does the same, where it had trusted the times alone.
- **Cost:** One `fsync` a call. A `touch` costs the workers. A map in tmpfs is hashed at any size. So is one of under 8 GiB that the code of live values names, since a `touch` would cost those values.
- **Test:** `tests/answers/test_nothing_is_stale.py`, `test_a_map_that_a_method_names_is_not_read_and_a_write_to_it_gets_new_workers`
