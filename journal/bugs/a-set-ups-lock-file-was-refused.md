# A set-up's lock file and SQLite's journal were refused

Found by the developers, by reading. A cached `create table` failed its job with `ImpureFunction`, although nothing could be lost.

**Cause.** Both are emptied or removed by set-ups and written by items.

**Fix.** An empty file that no library holds open is no output. SQLite's journals are left out, since it empties them under its own locks.

**Test.** `test_a_set_up_may_share_a_database_and_a_locks_file_with_items`, in `tests/usercode/test_set_ups.py`.

**Cost.** An output whose name ends in `-journal` or `-wal` is not guarded against set-ups.
