# An unwritable log stopped restarts

Found by an independent model tester at 90993cce.

Once the launcher's `tee` had gone, a node whose login broke was never started again. With `2>/dev/full` the script never ran.

**Cause.** `say` raised, in the thread that restarts nodes.

**Fix.** A launcher's message that cannot be written is dropped. It bypasses Python's buffer, which would fail again at exit and change the status.

**Cost.** None known.

**Test.** `test_a_log_that_cannot_be_written_stops_nothing`.
