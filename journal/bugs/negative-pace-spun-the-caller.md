# A negative pace spun the caller

Found by an independent model tester, at 90993cce. After a node was killed, a job with a stream gave neither result nor error, `timeout=` never fired, and the caller grew by 20 to 40 MB a second.

A task's time leaves out waits for a stream, and the time of its check does not. Their difference was negative, so the loop that tries ever smaller slacks never ended.
A task now takes at least as long as its check, and that loop has at most 40 turns.

**Cost.** None.

Test: `test_orphans_are_shared_out_whatever_their_pace`.
