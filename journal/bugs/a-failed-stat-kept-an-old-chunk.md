# A failed stat kept an old chunk

Found by an independent model tester at 90993cce. After one `EIO`, a call with `out=` succeeded with a chunk of the earlier image.

**Cause.** `os.path.exists` is false on any error. So an old chunk was not removed, or a failed rename counted as done.

**Fix.** `_system/durable_files.py` takes only a missing name for absence, and the linter bans `os.path.exists` and its kin.

**Test.** `test_each_file_call_fails_in_turn`, in `tests/storage/test_every_target.py`.

**Cost.** None.
