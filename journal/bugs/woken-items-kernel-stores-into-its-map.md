# A woken item's kernel stores into its map
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** After a pause, a file held 1.0 where `imap`'s loop had left 5.0. The worker kept a gzip log open.
- **Cause:** Such a worker is not killed, and lets go of its maps in a Python signal handler, which waits for the kernel's end.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/woken_items_kernel_stores_into_its_map.py`, expected to fail.
